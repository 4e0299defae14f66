//! Who gets which lines of a statement, and for which periods.

use ledger::{Course, Enrol, Fallback, Skip, Terms, Verdict};
use protocol::calls::{ReadStatement, Statement};
use protocol::{Client, Error};
use summary::PERIOD;

use crate::exchange::*;

async fn read(client: &Client, minutes: [i32; 2], area: Option<&str>) -> Result<Statement, Error> {
    let [since, until] = minutes.map(|it| START + PERIOD / 15 * it);
    let area = area.map(str::to_owned);
    client.call(ReadStatement { since, until, area }).await
}

#[tokio::test]
async fn an_operator_gets_the_same_lines_for_the_time_that_it_ran_an_area() {
    let exchange = Exchange::new().await;
    let [admin, scheduler] = ["admin:admin", "scheduler:1"].map(|it| exchange.client(it));
    let (own, session) = exchange.ready("b").await;
    let id = close_and_publish(&scheduler, 1).await.id();
    (session.report(1, id, 1, found(Verdict::Passed)).await).unwrap();
    let sale = |area: &str| Enrol {
        area: area.into(),
        operator: "south".into(),
        terms: Terms::default(),
        fallback: Fallback::default(),
    };
    admin.call(sale("b")).await.unwrap();
    close_and_publish(&scheduler, 2).await;
    admin.call(sale("a")).await.unwrap();

    let all = read(&admin, [0, 99], None).await.unwrap().lines;
    let passed = (Course::Passed, Some([1.0, 1.0]), Some([7.0, 3.0]));
    assert_eq!((all[1].course, all[1].plan, all[1].setpoint), passed);
    assert_eq!(
        (all[0].course, all[0].setpoint),
        (Course::Fallback, Some([7.0, 1.5]))
    );
    for (identity, places) in [
        ("operator:north", &[0, 1, 3][..]),
        ("operator:south", &[2, 4, 5]),
        ("area:b", &[4]),
        ("viewer:v", &[0, 1, 2, 3, 4, 5]),
    ] {
        let lines = read(&exchange.client(identity), [0, 99], None)
            .await
            .unwrap()
            .lines;
        assert!(
            lines.iter().eq(places.iter().map(|it| &all[*it])),
            "{identity}"
        );
    }
    let north = exchange.client("operator:north");
    assert_eq!(read(&north, [0, 99], Some("c")).await.unwrap().lines, []);
    assert!(matches!(
        read(&own, [0, 99], Some("c")).await,
        Err(Error::Denied(_))
    ));
}

#[tokio::test]
async fn every_period_has_one_line_whatever_was_skipped() {
    let exchange = Exchange::new().await;
    let (scheduler, mut cycles) = (exchange.client("scheduler:1"), Vec::new());
    for (cycle, advance) in (1..).zip([0, 0, 5, 0, 1, 3, 0, 0, 15_000, 0]) {
        if advance == 0 {
            close_and_publish(&scheduler, cycle).await;
        } else {
            scheduler.close(cycle).await.unwrap();
            let cause = String::new();
            (scheduler
                .call(Skip {
                    cycle,
                    advance,
                    cause,
                })
                .await)
                .unwrap();
        }
        cycles.extend(std::iter::repeat_n(cycle, advance.max(1) as usize));
    }
    for first in 0..17 {
        let minute = 15 * first as i32;
        let page = read(&scheduler, [minute - 7, minute + 31], Some("a"))
            .await
            .unwrap();
        let found = Vec::from_iter(page.lines.iter().map(|it| it.cycle));
        assert_eq!((&found[..], page.more), (&cycles[first..first + 3], false));
    }
    let page = read(&scheduler, [-99_999, 999_999], Some("a"))
        .await
        .unwrap();
    let next = page.until.duration_since(START).as_mins() as i32;
    let rest = read(&scheduler, [next, 999_999], Some("a")).await.unwrap();
    assert_eq!((page.since, page.more, rest.more), (START, true, false));
    let found = page
        .lines
        .iter()
        .chain(&rest.lines)
        .map(|it| (it.start, it.cycle));
    assert!(found.eq((0..).map(|it| START + PERIOD * it).zip(cycles)));
}
