//! The sender's side of `flexgate deliver`. It needs only the role's folder.

use std::io;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use disk::Disk;

use crate::request::{PATIENCE, Request};
use crate::{ACK, Answer, Document, Holdings, MARKER, Name, Numbering, Sent};

/// Longer than a process waits for its own disk.
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(20);

/// Gives each file's name as it was kept, with its answer. If no process takes them, they are left in
/// the folder as one lot, with their markers. It blocks.
pub fn deliver(
    folder: &dyn Disk,
    files: &[(String, Arc<[u8]>)],
) -> io::Result<Vec<(String, Answer)>> {
    let for_all = |answer: Answer| {
        files
            .iter()
            .map(|it| (it.0.clone(), answer.clone()))
            .collect()
    };
    let (request, since) = (Request::leave(folder, files)?, Instant::now());
    let mut is_taken = false;
    while since.elapsed() < ANSWER_PATIENCE || !is_taken {
        if let Some(answers) = request.answers()? {
            return Ok(match &answers[..] {
                [(name, answer)] if name.is_empty() => for_all(answer.clone()),
                _ => answers,
            });
        }
        if !is_taken && since.elapsed() >= PATIENCE {
            if request.withdraw()? {
                return Ok(leave(folder, files)?.unwrap_or_else(for_all));
            }
            is_taken = true;
        }
        sleep(PAUSE);
    }
    let cause = "its process took it and gave no answer, so send it again";
    Ok(for_all(Answer::Unsaved(cause.into())))
}

fn leave(
    folder: &dyn Disk,
    files: &[(String, Arc<[u8]>)],
) -> io::Result<Result<Vec<(String, Answer)>, Answer>> {
    let mut holdings = Holdings::read(folder)?;
    for entry in folder.list("")? {
        if let Some(entry) = entry.strip_suffix(MARKER)
            && let Some((name, bytes)) = entry.parse().ok().zip(folder.read(entry)?)
        {
            let waiting = Document::new(name, bytes, SystemTime::now());
            holdings.hold(waiting);
        }
    }
    let named = files
        .iter()
        .map(|(text, bytes)| name(text, bytes, &holdings));
    let names = match named.collect::<Result<Vec<_>, _>>() {
        Ok(names) => names,
        Err(answer) => return Ok(Err(answer)),
    };
    for (name, (_, bytes)) in names.iter().zip(files) {
        folder.remove(&format!("{name}{ACK}"))?;
        disk::replace(folder, name, bytes)?;
    }
    let (mut answers, marker) = (Vec::new(), crate::marker::of_lot(&names)?);
    for name in names {
        disk::replace(folder, &format!("{name}{MARKER}"), &marker)?;
        let text = format!("no process has taken it yet. One will answer in {name}{ACK}");
        answers.push((name, Answer::Pending(text)));
    }
    Ok(Ok(answers))
}

fn name(text: &str, bytes: &Arc<[u8]>, holdings: &Holdings) -> Result<String, Answer> {
    let sent = Sent::parse(text, |it| holdings.highest(it).is_some()).map_err(Answer::Invalid)?;
    let name = match sent {
        _ if text.contains('/') => {
            let cause = format!("{text}: a network in another folder needs its area to be running");
            return Err(Answer::Unsaved(cause));
        }
        Sent::Numbered(name) => name,
        Sent::Plain(file) if !holdings.has_begun() => {
            let cause = format!("{file}: until the first start, just copy it into the folder");
            return Err(Answer::Invalid(cause));
        }
        Sent::Plain(file) if holdings.is_shared() => {
            let highest = holdings.highest(&file).unwrap_or_default();
            return Err(Answer::Elsewhere(format!(
                "{file}: its process doesn't answer, and another machine may have a revision above \
                 {highest}. Deliver it there, or give it a number with --revision"
            )));
        }
        Sent::Plain(file) => Name::new(&file, Numbering::default().next(holdings, &file)),
    };
    let id = Document::new(name, bytes.clone(), SystemTime::now()).id;
    holdings.check_name(&id).map(|()| id.name.to_string())
}
