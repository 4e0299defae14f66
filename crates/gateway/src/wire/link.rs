//! Framing, numbering, windows and timers, for either end. It does no I/O and reads no clock.
//!
//! It has no queue: it asks for each message when the window has room for it. So a value that has
//! turned invalid while a peer stalled is never sent as valid.

use std::collections::VecDeque;
use std::mem::take;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::asdu::{self, Asdu};
use crate::config::Timers;

const START: u8 = 0x68;
const CONTROL_BYTES: usize = 4;
const SUPERVISORY: u8 = 0x01;
const START_ACT: u8 = 0x07;
const START_CON: u8 = 0x0b;
const STOP_ACT: u8 = 0x13;
const STOP_CON: u8 = 0x23;
const TEST_ACT: u8 = 0x43;
const TEST_CON: u8 = 0x83;

pub trait Application {
    /// An error ends the connection.
    fn take(&mut self, message: Asdu, now: Instant) -> Result<()>;
    /// The next message, which is sent at once.
    fn give(&mut self, now: Instant) -> Option<Asdu>;
    /// The peer has sent STARTDT, after none or after a STOPDT.
    fn start(&mut self) {}
    /// The peer has sent a frame of any kind, which may have stopped data transfer.
    fn hear(&mut self, _is_stopped: bool, _now: Instant) {}
    /// An error ends the connection.
    fn check(&self) -> Result<()> {
        Ok(())
    }
    /// When it will have one, if only time passes.
    fn due(&self) -> Option<Instant> {
        None
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Controlling,
    Controlled,
}

#[derive(Clone, Copy, PartialEq)]
enum Transfer {
    Stopped,
    /// Since then.
    Starting(Instant),
    Started,
    /// It is confirmed once the peer has acknowledged everything.
    Stopping,
}

pub struct Link {
    side: Side,
    timers: Timers,
    transfer: Transfer,
    /// The next frame's number each way, doubled as it is on the wire.
    sent: u16,
    received: u16,
    /// When each frame was sent that the peer has yet to acknowledge.
    open: VecDeque<Instant>,
    /// How many this end has yet to acknowledge, and when the first came.
    owed: Option<(u16, Instant)>,
    heard_at: Instant,
    tested_at: Option<Instant>,
    input: Vec<u8>,
    output: Vec<Vec<u8>>,
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

impl Link {
    pub fn new(side: Side, timers: Timers, now: Instant) -> Self {
        let mut link = Self {
            side,
            timers,
            transfer: Transfer::Stopped,
            sent: 0,
            received: 0,
            open: VecDeque::new(),
            owed: None,
            heard_at: now,
            tested_at: None,
            input: Vec::new(),
            output: Vec::new(),
        };
        if side == Side::Controlling {
            link.transfer = Transfer::Starting(now);
            link.signal(START_ACT);
        }
        link
    }

    /// How long the peer may take over anything.
    pub fn patience(&self) -> Duration {
        seconds(self.timers.t1_s)
    }

    /// Takes bytes, however they are cut. After an error, the connection must be closed.
    pub fn receive(
        &mut self,
        bytes: &[u8],
        application: &mut impl Application,
        now: Instant,
    ) -> Result<()> {
        let input = [&self.input, bytes].concat();
        let mut rest = &input[..];
        while let [start, length, after @ ..] = rest {
            let length = usize::from(*length);
            ensure!(*start == START, "a frame starts with {start:#04x}");
            ensure!(
                (CONTROL_BYTES..=CONTROL_BYTES + asdu::MOST_BYTES).contains(&length),
                "a frame has a length of {length}"
            );
            let Some((frame, later)) = after.split_at_checked(length) else {
                break;
            };
            self.take_frame(frame, application, now)?;
            application.hear(self.transfer == Transfer::Stopped, now);
            (rest, self.heard_at) = (later, now);
        }
        self.input = rest.into();
        Ok(())
    }

    fn take_frame(
        &mut self,
        frame: &[u8],
        application: &mut impl Application,
        now: Instant,
    ) -> Result<()> {
        let number = |at: usize| u16::from_le_bytes([frame[at], frame[at + 1]]);
        match (frame, self.side) {
            ([first, ..], _) if first & 1 == 0 => {
                ensure!(
                    self.transfer != Transfer::Stopped,
                    "it sent data without STARTDT"
                );
                ensure!(number(0) == self.received, "a frame is out of sequence");
                self.take_acknowledgement(number(2))?;
                self.received = self.received.wrapping_add(2);
                let owed = self.owed.get_or_insert((0, now));
                owed.0 += 1;
                if owed.0 >= self.timers.w {
                    self.acknowledge();
                }
                application.take(Asdu::parse(&frame[CONTROL_BYTES..])?, now)?;
            }
            ([SUPERVISORY, 0, _, _], _) => self.take_acknowledgement(number(2))?,
            ([TEST_ACT, 0, 0, 0], _) => self.signal(TEST_CON),
            ([TEST_CON, 0, 0, 0], _) => self.tested_at = None,
            ([START_ACT, 0, 0, 0], Side::Controlled) => {
                if self.transfer != Transfer::Started {
                    application.start();
                }
                self.transfer = Transfer::Started;
                self.signal(START_CON);
            }
            ([STOP_ACT, 0, 0, 0], Side::Controlled) => self.transfer = Transfer::Stopping,
            ([START_CON, 0, 0, 0], Side::Controlling) => self.transfer = Transfer::Started,
            _ => bail!("a frame has the control field {:02x?}", &frame[..4]),
        }
        if self.transfer == Transfer::Stopping {
            self.acknowledge();
            if self.open.is_empty() {
                self.transfer = Transfer::Stopped;
                self.signal(STOP_CON);
            }
        }
        Ok(())
    }

    fn take_acknowledgement(&mut self, number: u16) -> Result<()> {
        let left = usize::from(self.sent.wrapping_sub(number) / 2);
        ensure!(
            number & 1 == 0 && left <= self.open.len(),
            "it acknowledged a frame that was not sent"
        );
        self.open.drain(..self.open.len() - left);
        Ok(())
    }

    /// The frames to send now, and when to call again at the latest.
    pub fn advance(
        &mut self,
        application: &mut impl Application,
        now: Instant,
    ) -> Result<(Vec<Vec<u8>>, Instant)> {
        let is_overdue = self.answer_due().is_some_and(|it| now >= it);
        ensure!(!is_overdue, "it didn't answer within t1");
        application.check()?;
        while self.has_room()
            && let Some(message) = application.give(now)
        {
            self.frame(self.sent, self.received, &message.encode());
            (self.sent, self.owed) = (self.sent.wrapping_add(2), None);
            self.open.push_back(now);
        }
        if self.acknowledgement_due().is_some_and(|it| now >= it) {
            self.acknowledge();
        }
        if self.test_due().is_some_and(|it| now >= it) {
            self.tested_at = Some(now);
            self.signal(TEST_ACT);
        }
        let deadlines = [
            self.answer_due(),
            self.acknowledgement_due(),
            self.test_due(),
            application.due().filter(|_| self.has_room()),
        ];
        let due = deadlines.into_iter().flatten().min();
        let due = due.expect("a test is either due or unanswered");
        Ok((take(&mut self.output), due))
    }

    fn has_room(&self) -> bool {
        self.transfer == Transfer::Started && self.open.len() < self.timers.k.into()
    }

    fn answer_due(&self) -> Option<Instant> {
        let started_at = match self.transfer {
            Transfer::Starting(at) => Some(at),
            _ => None,
        };
        let asked = [self.open.front().copied(), self.tested_at, started_at];
        Some(asked.into_iter().flatten().min()? + self.patience())
    }

    fn acknowledgement_due(&self) -> Option<Instant> {
        self.owed.map(|it| it.1 + seconds(self.timers.t2_s))
    }

    fn test_due(&self) -> Option<Instant> {
        (self.tested_at.is_none()).then(|| self.heard_at + seconds(self.timers.t3_s))
    }

    fn acknowledge(&mut self) {
        if self.owed.take().is_some() {
            self.frame(SUPERVISORY.into(), self.received, &[]);
        }
    }

    fn signal(&mut self, function: u8) {
        self.frame(function.into(), 0, &[]);
    }

    fn frame(&mut self, first: u16, second: u16, message: &[u8]) {
        let start = [START, (CONTROL_BYTES + message.len()) as u8];
        let head = [start, first.to_le_bytes(), second.to_le_bytes()];
        self.output.push([head.as_flattened(), message].concat());
    }
}
