//! The characters of a MATLAB file: names, numbers, strings, and what lies between them.

/// A step's result, or the cause of its failure.
pub(super) type Step<T> = Result<T, String>;

#[derive(Clone, Copy)]
pub(super) struct Scanner<'a> {
    text: &'a str,
    pub at: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0 }
    }

    pub fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    /// The byte `ahead` of the next one, or 0 past the end.
    pub fn peek(&self, ahead: usize) -> u8 {
        self.text
            .as_bytes()
            .get(self.at + ahead)
            .copied()
            .unwrap_or(0)
    }

    pub fn eat(&mut self, expected: &str) -> bool {
        let found = self.rest().starts_with(expected);
        self.at += if found { expected.len() } else { 0 };
        found
    }

    pub fn expect(&mut self, expected: &str) -> Step<()> {
        self.skip_spaces();
        if self.eat(expected) {
            Ok(())
        } else {
            Err(format!("{} where {expected} belongs", self.unexpected()))
        }
    }

    pub fn unexpected(&self) -> String {
        match self.rest().chars().next() {
            Some(found) => format!("unexpected {found:?}"),
            None => "the file ends".to_owned(),
        }
    }

    fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a str {
        let rest = self.rest();
        let length = rest
            .bytes()
            .position(|byte| !wanted(byte))
            .unwrap_or(rest.len());
        self.at += length;
        &rest[..length]
    }

    /// Passes the rest of the line and its end, and returns the former.
    pub fn line(&mut self) -> &'a str {
        let line = self.take_while(|byte| byte != b'\n' && byte != b'\r');
        self.eat("\r");
        self.eat("\n");
        line
    }

    /// Passes spaces, comments and continuations, but no other line end. Says whether there were any.
    pub fn skip_spaces(&mut self) -> bool {
        let start = self.at;
        loop {
            match self.peek(0) {
                b' ' | b'\t' => self.at += 1,
                b'%' | b'#' => self.skip_comment(),
                b'.' if self.eat("...") => drop(self.line()),
                _ => return self.at > start,
            }
        }
    }

    /// A block comment's marks stand alone on their lines, and blocks nest.
    fn skip_comment(&mut self) {
        let before = self.text[..self.at].trim_end_matches([' ', '\t']);
        let starts_line = before.is_empty() || before.ends_with(['\n', '\r']);
        let mut depth = 0_usize;
        loop {
            match self
                .take_while(|byte| byte != b'\n' && byte != b'\r')
                .trim()
            {
                "%{" | "#{" if starts_line => depth += 1,
                "%}" | "#}" => depth = depth.saturating_sub(1),
                _ => {}
            }
            if depth == 0 || self.rest().is_empty() {
                return;
            }
            self.line();
        }
    }

    /// A name, with its dotted fields.
    pub fn name(&mut self) -> Option<&'a str> {
        let rest = self.rest();
        let start = self.at;
        while self.peek(0).is_ascii_alphabetic() {
            self.take_while(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
            if self.peek(0) != b'.' || !self.peek(1).is_ascii_alphabetic() {
                return Some(&rest[..self.at - start]);
            }
            self.at += 1;
        }
        None
    }

    pub fn number(&mut self) -> Step<f64> {
        let start = self.at;
        self.take_while(|byte| byte.is_ascii_digit());
        // In `1./x` and `1...`, the dot isn't the number's.
        if self.peek(0) == b'.' && !b"*/^.'".contains(&self.peek(1)) {
            self.at += 1;
            self.take_while(|byte| byte.is_ascii_digit());
        }
        if matches!(self.peek(0), b'e' | b'E') {
            self.at += 1 + usize::from(matches!(self.peek(1), b'+' | b'-'));
        }
        self.take_while(|byte| byte.is_ascii_alphanumeric());
        let text = &self.text[start..self.at];
        text.parse()
            .map_err(|_| format!("{} isn't a real number", crate::error::quoted(text)))
    }

    /// A string, from its opening quote. Two quotes within it stand for one.
    pub fn string(&mut self) -> Step<String> {
        let quote = self.peek(0);
        let mut string = String::new();
        loop {
            self.at += 1;
            string += self.take_while(|byte| ![quote, b'\n', b'\r'].contains(&byte));
            if self.peek(0) != quote {
                return Err("a string isn't closed".to_owned());
            }
            self.at += 1;
            if self.peek(0) != quote {
                return Ok(string);
            }
            string.push(quote.into());
        }
    }
}
