//! A switch whose answer is lost, against the real ledger.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Message, Watch};
use flexgate_protocol::{Client, Error, Health, Transport};
use futures::future::BoxFuture;
use jiff::Timestamp;
use ledger::{AddTie, Begin, Command, Enrol, Entry, Ledger, Outcome, Rule, Switch};

/// Loses the answer to the first switch, after which `b` takes the tie back.
struct Forgetful(Mutex<Ledger>);

impl Forgetful {
    fn apply(&self, command: Command) -> Outcome {
        let entry = Entry::new(Timestamp::UNIX_EPOCH, command);
        self.0.lock().unwrap().apply(entry, &mut Vec::new())
    }

    fn tie(&self) -> ledger::Tie {
        self.0.lock().unwrap().tie("t").unwrap().clone()
    }

    fn switch(&self, switch: Switch) -> Result<Bytes, Error> {
        self.apply(Command::Switch(Some("a".into()), switch.clone()))?;
        if self.tie().revision > 1 {
            return Ok(Done {}.encode());
        }
        let back = Switch {
            feeder: "b".into(),
            revision: 1,
            ..switch
        };
        self.apply(Command::Switch(Some("b".into()), back))?;
        Err(Error::Unknown("the answer was lost".into()))
    }
}

impl Transport for Forgetful {
    fn call<'a>(
        &'a self,
        _: &'a str,
        method: &'static str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let serving = Health {
            serving: true,
            ..Health::default()
        };
        let answer = match method {
            Switch::METHOD => self.switch(Switch::decode(body).unwrap()),
            Watch::METHOD => Ok(self.0.lock().unwrap().view("a").unwrap().encode()),
            _ => Ok(serving.encode()),
        };
        Box::pin(async { answer })
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_switch_never_undoes_the_neighbours_later_one() {
    let registry = Arc::new(Forgetful(Mutex::default()));
    let enrol = |area: &str| {
        Command::Enrol(
            Enrol {
                area: area.into(),
                operator: "o".into(),
                terms: Default::default(),
                fallback: Default::default(),
            },
            0,
        )
    };
    let begin = Command::Begin(Begin {
        start: Timestamp::UNIX_EPOCH,
        settings: Default::default(),
    });
    let tie = Command::AddTie(
        AddTie {
            tie: "t".into(),
            feeder: "b".into(),
            neighbour: "a".into(),
        },
        0,
    );
    for command in [begin, enrol("a"), enrol("b"), tie] {
        registry.apply(command).unwrap();
    }

    let client = Client::new(registry.clone(), vec!["replica".into()], None, 1);
    let refusal = client.switch("a", "t", "a", None).await.unwrap_err();
    assert_eq!(refusal.rule(), Some(Rule::Ties));
    assert_eq!(
        (registry.tie().feeder.as_str(), registry.tie().revision),
        ("b", 2)
    );
}
