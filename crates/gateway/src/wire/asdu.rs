//! Application messages: a header of six bytes, then objects of one type.

use anyhow::{Context, Result, ensure};

use super::Tag;

pub const MOST_BYTES: usize = 249;
pub const EVERY_STATION: u16 = u16::MAX;
pub const MOST_ADDRESS: u32 = (1 << 24) - 1;
/// The qualifier of an interrogation that asks for no group.
pub const WHOLE_STATION: u8 = 20;
const ADDRESS_BYTES: usize = 3;
const TAG_BYTES: usize = 7;

/// Type identifications.
pub mod kind {
    pub const SINGLE: u8 = 1;
    pub const FLOAT: u8 = 13;
    pub const TAGGED_SINGLE: u8 = 30;
    pub const TAGGED_FLOAT: u8 = 36;
    pub const INITIALISED: u8 = 70;
    pub const INTERROGATION: u8 = 100;
    pub const READ: u8 = 102;
    pub const CLOCK: u8 = 103;
    pub const TEST: u8 = 107;
}

/// Causes of transmission, and the two flags that share their byte.
pub mod cause {
    pub const CYCLIC: u8 = 1;
    pub const BACKGROUND: u8 = 2;
    pub const SPONTANEOUS: u8 = 3;
    pub const REQUEST: u8 = 5;
    pub const ACTIVATION: u8 = 6;
    pub const CONFIRMATION: u8 = 7;
    pub const TERMINATION: u8 = 10;
    pub const INTERROGATED: u8 = 20;
    pub const UNKNOWN_KIND: u8 = 44;
    pub const UNKNOWN_CAUSE: u8 = 45;
    pub const UNKNOWN_STATION: u8 = 46;
    pub const UNKNOWN_ADDRESS: u8 = 47;
    pub const NEGATIVE: u8 = 0x40;
    pub const TEST: u8 = 0x80;
}

pub mod quality {
    pub const OVERFLOW: u8 = 0x01;
    pub const BLOCKED: u8 = 0x10;
    pub const SUBSTITUTED: u8 = 0x20;
    pub const NOT_TOPICAL: u8 = 0x40;
    pub const INVALID: u8 = 0x80;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub kind: u8,
    /// With its flags.
    pub cause: u8,
    pub originator: u8,
    /// The common address.
    pub station: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value {
    /// `None` is a double point that is between its ends, or at both.
    State(Option<bool>),
    Number(f32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Object {
    pub address: u32,
    pub value: Value,
    pub quality: u8,
    pub tag: Option<Tag>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Asdu {
    pub header: Header,
    count: u8,
    /// Whether only the first object has an address, and the others' count on from it.
    is_sequence: bool,
    body: Vec<u8>,
}

/// Reads a value and its quality.
type Element = fn(&[u8]) -> (Value, u8);

fn whole(bytes: &[u8]) -> f32 {
    i16::from_le_bytes([bytes[0], bytes[1]]).into()
}

fn address(bytes: &[u8]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0])
}

/// How many bytes a type's element has before any time tag, and how to read them.
fn element(kind: u8) -> Option<(usize, Element)> {
    Some(match kind {
        1 | 30 => (1, |it| (Value::State(Some(it[0] & 1 == 1)), it[0] & 0xf0)),
        3 | 31 => (1, |it| {
            let state = [None, Some(false), Some(true), None][usize::from(it[0] & 3)];
            (Value::State(state), it[0] & 0xf0)
        }),
        9 | 34 => (3, |it| (Value::Number(whole(it) / 32768.0), it[2])),
        11 | 35 => (3, |it| (Value::Number(whole(it)), it[2])),
        13 | 36 => (5, |it| {
            let number = f32::from_le_bytes([it[0], it[1], it[2], it[3]]);
            (Value::Number(number), it[4])
        }),
        21 => (2, |it| (Value::Number(whole(it) / 32768.0), 0)),
        _ => return None,
    })
}

impl Asdu {
    pub fn new(header: Header) -> Self {
        Self {
            header,
            count: 0,
            is_sequence: false,
            body: Vec::new(),
        }
    }

    /// One that is about the whole station, and so has one object with no address.
    pub fn command(header: Header, element: &[u8]) -> Self {
        let mut command = Self::new(header);
        command.push(0, &[element]);
        command
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let parts = bytes.split_first_chunk();
        let (&[kind, count, cause, originator, low, high], body) =
            parts.context("a message is shorter than its header")?;
        Ok(Self {
            header: Header {
                kind,
                cause,
                originator,
                station: u16::from_le_bytes([low, high]),
            },
            count: count & 0x7f,
            is_sequence: count & 0x80 != 0,
            body: body.into(),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let (header, count) = (self.header, self.count | u8::from(self.is_sequence) << 7);
        let start = [header.kind, count, header.cause, header.originator];
        [&start[..], &header.station.to_le_bytes(), &self.body].concat()
    }

    /// Adds an object that is made of these parts. Returns whether it had room.
    pub fn push(&mut self, address: u32, parts: &[&[u8]]) -> bool {
        let size = ADDRESS_BYTES + parts.iter().map(|it| it.len()).sum::<usize>();
        if 6 + self.body.len() + size > MOST_BYTES {
            return false;
        }
        self.body.extend(&address.to_le_bytes()[..ADDRESS_BYTES]);
        self.body.extend(parts.iter().copied().flatten());
        self.count += 1;
        true
    }

    /// The same message, as its answer.
    pub fn mirrored(&self, cause: u8) -> Self {
        let mut answer = self.clone();
        answer.header.cause = cause | self.header.cause & cause::TEST;
        answer
    }

    /// The address and the element of a command, whose element must have `size` bytes.
    pub fn only_object(&self, size: usize) -> Result<(u32, &[u8])> {
        ensure!(
            self.count == 1 && self.body.len() == ADDRESS_BYTES + size,
            "a command of type {} has the wrong length",
            self.header.kind
        );
        Ok((address(&self.body), &self.body[ADDRESS_BYTES..]))
    }

    /// Its states or measurements. Any other type has none.
    pub fn objects(&self) -> Result<Vec<Object>> {
        let (kind, count) = (self.header.kind, usize::from(self.count));
        let Some((size, read)) = element(kind) else {
            return Ok(Vec::new());
        };
        let tagged_size = size + if kind >= 30 { TAG_BYTES } else { 0 };
        let (shared, own) = match self.is_sequence && count > 0 {
            true => (ADDRESS_BYTES, 0),
            false => (0, ADDRESS_BYTES),
        };
        ensure!(
            self.body.len() == shared + count * (own + tagged_size),
            "a message of type {kind} has the wrong length for {count} objects"
        );
        let object = |(bytes, place): (&[u8], u32)| {
            let (value, quality) = read(&bytes[own..]);
            Object {
                address: match self.is_sequence {
                    true => address(&self.body) + place,
                    false => address(bytes),
                },
                value,
                quality,
                tag: bytes[own + size..].try_into().ok().map(Tag),
            }
        };
        let objects = self.body[shared..].chunks(own + tagged_size);
        Ok(objects.zip(0..).map(object).collect())
    }
}
