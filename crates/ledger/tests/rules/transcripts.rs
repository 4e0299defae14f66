//! Plays each file in `transcripts/` against a new ledger.
//!
//! A line is `command -> what it must come to`. A command is a verb, names, and `key=value` options.
//! An option that is left out takes the value that a well-behaved, up-to-date caller would send.

use std::collections::BTreeMap;
use std::str::FromStr;

use crate::commands::{START, begun, fallback, publish, report, version};
use flexgate_ledger::*;
use jiff::{SignedDuration, Timestamp};
use summary::{Basis, Digest};

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            play(include_str!(concat!("transcripts/", stringify!($name), ".txt")));
        }
    )*};
}

transcripts! {
    promise_1_versions_only_increase,
    promise_2_schedules_name_frozen_versions,
    promise_3_stale_means_fallback,
    promise_4_one_schedule_a_cycle,
    promise_5_results,
    promise_6_ties,
    promise_8_inputs,
    revisions,
    silence,
    claims,
    supply,
    news_of_a_switch,
    unheeded_switches,
    shared_dates,
    late_writes_and_twins,
    refreezing,
    lulls,
    untimely_switches,
    transfers,
    declared_drifts,
    withdrawal_after_orders,
    administration,
    late_orders,
    narrowed_limits,
    removed_ties,
    lost_switches,
    repeated_switches,
    a_long_lead,
    administered_ties,
    figures_after_the_gate,
    orders_after_the_gate,
    readings,
    readings_and_disputes,
    no_clock_can_stick,
    one_area_harms_only_itself
}

/// The exchange is a live one if the first line says so.
fn play(transcript: &str) {
    let settings = Settings {
        live: transcript.starts_with("# Live."),
        ..Settings::default()
    };
    let mut player = Player {
        ledger: begun(settings),
        records: Vec::new(),
        writes: 0,
        marks: BTreeMap::new(),
    };
    for (line, number) in transcript.lines().zip(1..) {
        if !line.is_empty() && !line.starts_with('#') {
            let (command, expected) = line.split_once(" -> ").expect("a line has an arrow");
            let found = player.run(&Words::parse(command));
            assert_eq!(found, expected, "line {number}: {command}");
            assert_eq!(
                Ledger::decode(&player.ledger.encode()).unwrap().0,
                player.ledger
            );
        }
    }
    let events = (player.records.iter()).filter(|it| matches!(it, Record::Event(_)));
    let taken = player.ledger.revision() - begun(Settings::default()).revision();
    assert_eq!(events.count() as u64, taken, "each revision is an event");
}

struct Words<'a> {
    plain: Vec<&'a str>,
    options: BTreeMap<&'a str, &'a str>,
}

impl<'a> Words<'a> {
    fn parse(command: &'a str) -> Self {
        let words = command.split_whitespace();
        Self {
            plain: words.clone().filter(|word| !word.contains('=')).collect(),
            options: words.filter_map(|word| word.split_once('=')).collect(),
        }
    }

    fn get<T: FromStr>(&self, key: &str, default: T) -> T {
        let parse = |text: &&str| text.parse().ok().expect("a valid option");
        self.options.get(key).map_or(default, parse)
    }

    /// The options that name a tie: `t1`, `t2` and so on.
    fn ties<T: FromStr + Default>(&self) -> BTreeMap<String, T> {
        let keys = self.options.keys().filter(|key| key.len() == 2);
        keys.map(|key| (key.to_string(), self.get(key, T::default())))
            .collect()
    }

    fn fallback(&self) -> Fallback {
        Fallback {
            metered_at: self.time().unwrap_or(START),
            ..fallback(self.get("base", 0.0), self.ties())
        }
    }

    fn terms(&self) -> Terms {
        let given = |key| self.options.get(key).map(|_| self.get(key, 0.0));
        Terms {
            price_per_mwh: self.get("price", 0.0),
            supply_voltage_pu: given("low").map(|low| [low, self.get("high", 1.1)]),
            interface_voltage_pu: given("band").map(|low| [low, low + 0.02]),
            forecast_error: given("error").map(|load| ForecastError { load, solar: 0.0 }),
            limits: given("mva").map(Limits::either_way),
            ..Terms::default()
        }
    }

    /// The option `minute`, counted from the first cycle's start.
    fn time(&self) -> Option<Timestamp> {
        let after = |_| START + SignedDuration::from_mins(self.get("minute", 0));
        self.options.get("minute").map(after)
    }
}

struct Player {
    ledger: Ledger,
    records: Vec<Record>,
    writes: u64,
    /// The revisions that `look NAME` saw.
    marks: BTreeMap<String, u64>,
}

impl Player {
    fn run(&mut self, words: &Words) -> String {
        self.writes += 1;
        let cycle = self.ledger.overview(|_| false).unwrap().cycle;
        let view = |area| self.ledger.view(area).unwrap();
        match words.plain[..] {
            ["cycle"] => format!("{} from {}", cycle.number, cycle.start),
            ["look", mark] => {
                self.marks.insert(mark.into(), self.ledger.revision());
                "ok".into()
            }
            ["standing", area] => view(area).status.standing.to_string(),
            ["changed", area, mark] => (view(area).revision > self.marks[mark]).to_string(),
            ["show", area] => describe(view(area).status.basis, view(area).status.fallback),
            ["troubles", area] => join(view(area).status.troubles().cloned()),
            ["feeder", tie] => match self.ledger.tie(tie).unwrap() {
                Tie { disputed: true, .. } => "disputed".into(),
                Tie { feeder, .. } => feeder.clone(),
            },
            ["switched", tie] => self.ledger.tie(tie).unwrap().switched_at.to_string(),
            ["owed", area] => format!("{:?}", view(area).owed),
            ["unheeded", area] => format!("{:?}", view(area).unheeded),
            ["awaited", area] => view(area).status.is_awaited().to_string(),
            ["supply", area] => format!("{:?}", view(area).status.terms.supply_voltage_pu),
            ["noted", area] => String::from_utf8(view(area).inputs).unwrap(),
            ["drift", area] => {
                let frozen = self.ledger.frozen(cycle.number).ok();
                let status = view(area).status.drift_mva;
                format!(
                    "{:.2?}",
                    frozen.map_or(status, |it| it.areas[area].drift_mva)
                )
            }
            ["standby", area] => view(area).status.has_standby.to_string(),
            ["inputs"] => {
                let files = self
                    .ledger
                    .inputs()
                    .files
                    .iter()
                    .filter(|it| it.1.digest.is_some());
                join(files.map(|(name, file)| format!("{name} {}", file.version)))
            }
            ["revision", name] => self.ledger.inputs().files[name].revision.to_string(),
            ["had", name, text] => {
                (self.ledger.inputs().had(name, Digest::of(text.as_bytes()))).to_string()
            }
            ["published"] => {
                let it = self.ledger.last_ended().unwrap().schedule.as_ref().unwrap();
                format!("inputs {:?}, alarms {:?}", it.inputs, it.alarms)
            }
            ["frozen"] => {
                let areas = self.ledger.frozen(cycle.number).unwrap().areas.iter();
                join(areas.map(|(id, it)| format!("{id}: {}", describe(it.basis, it.fallback))))
            }
            ["archived", shelf] => join(self.records.iter().filter_map(|it| archived(shelf, it))),
            _ => {
                let entry = Entry {
                    // Unless it is told the time, the registry's clock is far from the cycle's.
                    at: START
                        + SignedDuration::from_mins(words.get("now", -1440))
                        + SignedDuration::from_secs(words.get("second", 0)),
                    certificate: words
                        .options
                        .get("certificate")
                        .map(|it| it.replace(',', " ")),
                    command: self.command(words, words.get("cycle", cycle.number)),
                };
                match self.ledger.apply(entry, &mut self.records) {
                    Ok(Reply::Done) => "ok".into(),
                    Ok(Reply::Repeat) => "repeat".into(),
                    Ok(Reply::PutOff) => "put off".into(),
                    Err(refusal) => format!("refused: {:?}", refusal.rule),
                }
            }
        }
    }

    fn command(&self, words: &Words, cycle: u64) -> Command {
        let incarnation = |area| self.ledger.view(area).map_or(0, |it| it.status.incarnation);
        let stamp = |area| Stamp {
            area: String::from(area),
            incarnation: words.get("incarnation", incarnation(area)),
            counter: words.get("write", self.writes),
        };
        let start = |area| Start {
            area: String::from(area),
            previous: words.get("previous", incarnation(area)),
            token: words.get("token", self.writes),
        };
        let ties = |area| {
            words.get(
                "ties",
                self.ledger.view(area).map_or(0, |it| it.ties_revision),
            )
        };
        let seen = words.options.get("seen");
        let seen = seen.map_or(self.ledger.revision(), |&mark| self.marks[mark]);
        match words.plain[..] {
            ["enrol", area] => Command::Enrol(
                Enrol {
                    area: area.into(),
                    operator: words.get("operator", "op".into()),
                    terms: words.terms(),
                    fallback: words.fallback(),
                },
                seen,
            ),
            ["tie", tie, feeder, neighbour] => Command::AddTie(
                AddTie {
                    tie: tie.into(),
                    feeder: feeder.into(),
                    neighbour: neighbour.into(),
                },
                seen,
            ),
            ["untie", tie] => Command::RemoveTie(
                RemoveTie {
                    tie: tie.into(),
                    note: "mistyped".into(),
                },
                seen,
            ),
            ["start", area] => Command::Start(start(area)),
            ["claim", area] => Command::Claim(
                Claim {
                    start: start(area),
                    succeeds: vec![words.get("succeeds", 0)],
                    keeps: (self.ledger.view(area))
                        .and_then(|it| it.status.last_version)
                        .filter(|it| it.number == words.get("keeps", 0))
                        .map(|it| it.digest),
                },
                words.get("unheard", false),
            ),
            [verb @ ("silent" | "heard"), area] => Command::CallRoll(vec![Attendance {
                area: area.into(),
                pulse: Pulse {
                    incarnation: stamp(area).incarnation,
                    counter: words.get("write", self.ledger.pulse(area).map_or(0, |it| it.counter)),
                },
                is_silent: verb == "silent",
                has_standby: words.get("standby", false),
            }]),
            ["deliver", ref files @ ..] => {
                let change = |file: &&str| {
                    let (name, text) = file.split_once(':').unwrap();
                    let (name, revision) = name.split_once('@').unwrap_or((name, ""));
                    let change = Delivered {
                        digest: (text != "gone").then(|| Digest::of(text.as_bytes())),
                        bytes: text.len() as u64,
                        revision: revision.parse().ok(),
                        is_late: words.get("late", false),
                        dated: words.time().unwrap_or(START),
                    };
                    (name.to_owned(), change)
                };
                Command::Deliver(Deliver {
                    previous: words.get("previous", self.ledger.inputs().version),
                    by: "scheduler".into(),
                    changes: files.iter().map(change).collect(),
                })
            }
            [verb @ ("declare" | "read"), area] => Command::Declare(
                Declare {
                    stamp: stamp(area),
                    ties_revision: ties(area),
                    fallback: words.fallback(),
                },
                verb == "read",
                Metering {
                    drift_mva: words.options.get("drift").map(|_| words.get("drift", 0.0)),
                    ..Metering::default()
                },
            ),
            [verb @ ("withdraw" | "give-up"), area] => Command::Withdraw(Withdraw {
                stamp: stamp(area),
                uncertified: verb == "give-up",
                cause: "new input".into(),
            }),
            ["submit", area, number] => {
                let mut version = version(number.parse().unwrap(), cycle, words.ties());
                version.digest = Digest::of(words.get("bytes", number.to_owned()).as_bytes());
                version.periods = words.get("periods", version.periods);
                version.bytes = words.get("size", version.bytes);
                version.terms = words.terms();
                let checked = words.options.get("checked");
                Command::Submit(
                    Submit {
                        stamp: stamp(area),
                        version,
                        names_proof: words.get("proof", true),
                    },
                    checked.map(|_| Limits::either_way(words.get("checked", 0.0))),
                )
            }
            ["note-inputs", area, text] => Command::NoteInputs(NoteInputs {
                stamp: stamp(area),
                inputs: text.into(),
            }),
            ["alarms", area, ref topics @ ..] => Command::SetAlarms(SetAlarms {
                stamp: stamp(area),
                alarms: (topics.iter().map(|&it| (it.into(), it.into()))).collect(),
            }),
            [verb @ ("switch" | "set-feeder"), tie, feeder] => {
                let by = (verb == "switch").then(|| words.get("from", feeder.into()));
                let switch = Switch {
                    tie: tie.into(),
                    feeder: feeder.into(),
                    at: words.time(),
                    revision: words.get("revision", self.ledger.tie(tie).unwrap().revision),
                    token: words.get("token", self.writes),
                };
                let came = START + SignedDuration::from_mins(words.get("came", 0));
                match by {
                    Some(area) => {
                        Command::ReportSwitch(area, switch, words.options.get("came").map(|_| came))
                    }
                    None => Command::SetFeeder(switch),
                }
            }
            ["report", area, verdict] => {
                let verdicts = [Verdict::Passed, Verdict::Failed, Verdict::Unverifiable];
                let verdict = verdicts.into_iter().find(|it| it.to_string() == verdict);
                report(
                    area,
                    stamp(area).incarnation,
                    cycle,
                    ties(area),
                    verdict.unwrap(),
                )
            }
            ["refreeze"] => Command::Refreeze(Refreeze {
                cycle,
                lull_ms: 1000 * words.get("lull", 0),
            }),
            ["restore"] => Command::DoubtTies,
            ["close"] => Command::Close(Close { cycle }, words.get("delay", u32::MAX)),
            ["publish", name] => {
                let refreezes = self.ledger.frozen(cycle).map_or(0, |it| it.refreezes);
                let areas = words.options.iter().filter(|(key, _)| key.len() == 1);
                let versions = areas.map(|(&area, version)| (area, version.parse().ok()));
                match publish(name, cycle, words.get("refreezes", refreezes), versions) {
                    Command::Publish(publish, _, pieces) => Command::Publish(
                        publish,
                        Particulars {
                            deadline: words.time(),
                            inputs: words.options.get("inputs").map(|_| words.get("inputs", 0)),
                            alarms: Vec::from_iter(
                                words.options.get("alarm").map(|it| it.to_string()),
                            ),
                            targets: Vec::new(),
                        },
                        pieces,
                    ),
                    other => other,
                }
            }
            ["skip"] => Command::Skip(Skip {
                cycle,
                advance: words.get("advance", 1),
                cause: "too late".into(),
            }),
            ["delay", seconds] => Command::Delay(Delay {
                cycle,
                seconds: seconds.parse().unwrap(),
                cause: "stragglers".into(),
            }),
            ["revoke-identity", identity, second] => Command::Sweep(Sweep {
                order: RevokeAll {
                    identity: identity.into(),
                    issued_before: Timestamp::from_second(second.parse().unwrap()).unwrap(),
                    keep: None,
                    keep_issued: None,
                    note: "lost".into(),
                    notice: None,
                },
                unaware_before: None,
            }),
            ["revoke-certificate", serial] => Command::Revoke(Revoke {
                serial: serial.into(),
                expires: Timestamp::MAX,
                note: "lost".into(),
                notice: None,
            }),
            [order, area] => Command::SetStanding(
                SetStanding {
                    area: area.into(),
                    standing: match order {
                        "release" => Standing::Active,
                        "hold" => Standing::Held,
                        "revoke" => Standing::Revoked,
                        "retire" => Standing::Retired,
                        _ => panic!("unknown command {order}"),
                    },
                    note: "as agreed".into(),
                },
                seen,
            ),
            _ => panic!("unknown command {:?}", words.plain),
        }
    }
}

fn describe(basis: Basis, [p_mw, _]: [f64; 2]) -> String {
    match basis {
        Basis::Summary { version, .. } => format!("version {version}"),
        Basis::Fallback(reason) => format!("{p_mw} MW, {reason:?}"),
    }
}

/// `shelf` is a kind of record, `exchange` for the exchange's events, or an area for its events.
fn archived(shelf: &str, record: &Record) -> Option<String> {
    match (shelf, record) {
        ("versions", Record::Version { area, version }) => {
            Some(format!("{area} {}", version.number))
        }
        ("results", Record::Report(it)) => Some(format!(
            "{} {} {}",
            it.area, it.cycle, it.verification.verdict
        )),
        ("cycles", Record::Ended(ended)) => {
            let by = ended
                .schedule
                .as_ref()
                .map_or("skipped", |it| &it.scheduler);
            Some(format!("{} {by}", ended.cycle.number))
        }
        (_, Record::Event(event)) if event.area.as_deref().unwrap_or("exchange") == shelf => {
            Some(format!("{:?}", event.kind))
        }
        _ => None,
    }
}

fn join(items: impl Iterator<Item = String>) -> String {
    let joined = items.reduce(|all, next| format!("{all}; {next}"));
    joined.unwrap_or("none".into())
}
