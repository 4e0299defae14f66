//! How the replicas and schedulers are, as far as their answers show.

use std::collections::BTreeSet;

use protocol::{Error, Health, Member, Survey};
use serde_json::{Value, json};

/// A replica that turns the console away has answered, and has said nothing of how it is.
fn is_turned_away(error: &Error) -> bool {
    matches!(error, Error::Denied(_)) || error.is_over_limit()
}

fn answers(survey: &Survey) -> impl Iterator<Item = &Health> {
    survey.0.iter().filter_map(|(_, it)| it.as_ref().ok())
}

/// One that has yet to read its log names no voters.
fn votes(health: &Health) -> bool {
    health.voters.is_empty() || health.voters.contains(&health.id)
}

/// Members that the console doesn't know to ask.
fn unlisted(survey: &Survey) -> impl Iterator<Item = &Member> {
    let members = survey.best().into_iter().flat_map(|best| &best.members);
    // A member's own address may not be the one that the console reaches it by.
    let are_all_named = survey.0.iter().all(|(_, it)| it.is_ok());
    let are_too_few = survey
        .best()
        .is_some_and(|it| it.members.len() > survey.0.len());
    members.filter(move |member| {
        (are_all_named || are_too_few)
            && survey.0.iter().all(|(at, _)| *at != member.address)
            && answers(survey).all(|health| health.id != member.id)
    })
}

/// Whether every member is at some other address, so that this one's silence is no loss.
fn is_no_members(survey: &Survey, address: &str) -> bool {
    let is_elsewhere = |member: &Member| {
        let is_asked = survey.0.iter().any(|(at, _)| *at == member.address);
        member.address != address && (is_asked || answers(survey).any(|it| it.id == member.id))
    };
    survey
        .best()
        .is_some_and(|best| best.members.iter().all(is_elsewhere))
}

pub fn replicas(survey: &Survey) -> Vec<Value> {
    let listed = survey.0.iter().map(|(address, answer)| {
        let state = match answer {
            Ok(health) if survey.excludes(health.id) => "not a member",
            Ok(health) if !health.serving => "not serving",
            Ok(health) if Some(health.id) == survey.leader() => "leader",
            Ok(health) if !votes(health) => "not voting",
            Ok(_) => "follower",
            Err(error) if is_turned_away(error) => "turns the console away",
            Err(_) if is_no_members(survey, address) => "not a member",
            Err(_) => "not answering",
        };
        (address, state)
    });
    let others = unlisted(survey).map(|it| (&it.address, "not watched"));
    let row = |(address, state)| json!({"address": address, "state": state});
    listed.chain(others).map(row).collect()
}

/// The schedulers that have been known to run since there last were two.
#[derive(Default)]
pub struct Schedulers(BTreeSet<String>);

impl Schedulers {
    /// A console that has just started knows only which `published` last.
    pub fn lost<'a>(
        &mut self,
        survey: &Survey,
        published: impl Iterator<Item = &'a String>,
    ) -> Vec<String> {
        let running = survey.schedulers();
        match running.len() {
            _ if survey.leader().is_none() => return Vec::new(),
            0 | 1 => self.0.extend(published.cloned()),
            _ => self.0.clear(),
        }
        self.0.extend(running.iter().cloned());
        let lost = self.0.iter().filter(|it| !running.contains(it));
        lost.map(|it| format!("Scheduler {it} is no longer heard"))
            .collect()
    }
}

/// `failure` is that of a read just made. One that succeeds takes a leader and a majority.
pub fn alarms(survey: &Survey, failure: Option<&Error>) -> Vec<String> {
    let mut texts = Vec::new();
    let errors = || survey.0.iter().filter_map(|(_, it)| it.as_ref().err());
    if errors().any(|it| matches!(it, Error::Denied(_))) {
        texts.push("The registry refuses the console's certificate".into());
    }
    let unseen = errors().filter(|it| is_turned_away(it)).count();
    // Replicas go on naming a leader for a while after it, or its majority, has gone.
    let may_be_led = match survey.best() {
        None => 2 * unseen > survey.0.len(),
        Some(best) => {
            let counts = |it: &&Health| it.serving && votes(it) && !survey.excludes(it.id);
            let serving = answers(survey).filter(counts).count();
            let voters = match best.voters.len() {
                0 => best.members.len(),
                count => count,
            };
            (Some(best.id) == best.leader || unseen > 0) && 2 * (serving + unseen) > voters
        }
    };
    if !may_be_led && failure.is_some_and(Error::is_transient) {
        texts.push("The registry has no leader, so nothing can be saved or published".into());
    } else if survey.best().is_some() {
        match survey.schedulers().as_slice() {
            [] => texts.push("No scheduler is running".into()),
            [only] => texts.push(format!("Only {only} is running, so there is no standby")),
            _ => {}
        }
    }
    texts.extend(survey.scheduler_alarms());
    for (address, answer) in &survey.0 {
        let fault = match answer {
            Ok(health) if survey.excludes(health.id) => "is not a member",
            Ok(health) if !health.serving => {
                "is catching up, or has no leader, or is far slower than the others"
            }
            Ok(health) if !votes(health) => "doesn't vote until `admin add-replica` succeeds",
            Err(_) if is_no_members(survey, address) => continue,
            Err(error) if !is_turned_away(error) => "is not answering",
            _ => continue,
        };
        texts.push(format!("Replica {address} {fault}"));
    }
    for Member { address, .. } in unlisted(survey) {
        texts.push(format!(
            "Replica {address} is a member, but not in the console's config file"
        ));
    }
    if let Some(lost @ 1..) = answers(survey).map(|it| it.payloads_lost).max() {
        texts.push(format!("No replica has {lost} of the history's payloads"));
    }
    texts.extend(survey.store_alarms());
    for (identity, end) in survey.certificates_ending() {
        let end = end.strftime("%F %H:%M UTC");
        texts.push(format!("The certificate of {identity} ends at {end}"));
    }
    texts
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three healthy replicas, of which the first leads, and then `change` to each one's answer.
    fn survey(change: impl Fn(Health) -> Result<Health, Error>) -> Survey {
        let member = |id| Member {
            id,
            address: format!("r{id}"),
        };
        let health = |id| Health {
            id,
            serving: true,
            leader: Some(1),
            members: [1, 2, 3].map(member).into(),
            voters: vec![1, 2, 3],
            schedulers: vec!["s1".into(), "s2".into()],
            ..Health::default()
        };
        Survey(
            [1, 2, 3]
                .map(|id| (format!("r{id}"), change(health(id))))
                .into(),
        )
    }

    #[test]
    fn a_replica_that_turns_the_console_away_is_not_called_lost() {
        let busy = Error::over_limit(&"viewer:v".parse().unwrap());
        for count in 1..=3 {
            let some = survey(|it| {
                if it.id > count {
                    Ok(it)
                } else {
                    Err(busy.clone())
                }
            });
            assert_eq!(alarms(&some, Some(&busy)), [""; 0]);
        }
        let denied = Error::Denied("revoked".into());
        let texts = alarms(&survey(|_| Err(denied.clone())), Some(&denied));
        assert_eq!(texts, ["The registry refuses the console's certificate"]);
        let silent = Error::Unavailable("connection refused".into());
        let texts = alarms(&survey(|_| Err(silent.clone())), Some(&silent));
        assert!(texts[0].contains("no leader") && texts.len() == 4);
    }

    #[test]
    fn a_silent_address_is_an_alarm_unless_it_can_be_no_members() {
        let silent = || Err(Error::Unavailable("connection refused".into()));
        let mut survey = survey(Ok);
        survey.0.push(("removed".into(), silent()));
        assert_eq!(alarms(&survey, None), [""; 0]);
        assert_eq!(replicas(&survey)[3]["state"], "not a member");
        survey.0[2].1 = silent();
        assert_eq!(alarms(&survey, None), ["Replica r3 is not answering"]);
        survey.0[2].0 = "relay".into();
        assert!(alarms(&survey, None).contains(&"Replica relay is not answering".into()));
    }

    #[test]
    fn a_learner_an_unlisted_member_and_lost_payloads_are_alarms() {
        let mut survey = survey(|it| {
            Ok(Health {
                voters: vec![1, 3],
                payloads_lost: 4,
                ..it
            })
        });
        survey.0.pop();
        let expected = [
            "Replica r2 doesn't vote until `admin add-replica` succeeds",
            "Replica r3 is a member, but not in the console's config file",
            "No replica has 4 of the history's payloads",
        ];
        assert_eq!(alarms(&survey, None), expected);
    }
}
