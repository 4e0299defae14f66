//! The span of a statement, and the zone of its dates.

use std::ops::Range;

use anyhow::{Result, anyhow, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

pub struct Times {
    pub span: Range<Timestamp>,
    zone: TimeZone,
}

impl Times {
    pub const ALL: Self = Self {
        span: Timestamp::MIN..Timestamp::MAX,
        zone: TimeZone::UTC,
    };

    /// Each end is a date, which means its midnight, or a time. One with no offset is in `zone`,
    /// unless it names another in brackets.
    pub fn parse(from: &str, until: &str, zone: &str) -> Result<Self> {
        let unknown = |_| anyhow!("{zone:?} is not a time zone, such as UTC or Europe/Berlin");
        let zone = TimeZone::get(zone).map_err(unknown)?;
        let span = instant(from, &zone)?..instant(until, &zone)?;
        ensure!(
            !span.is_empty(),
            "{until} is not after {from}: the end is left out, so for one day give the next day's date"
        );
        Ok(Self { span, zone })
    }

    /// What to say of a statement that has only those periods.
    pub fn remark(&self, covered: &Range<Timestamp>) -> Option<&'static str> {
        let lacks_start = covered.start.duration_since(self.span.start) >= grid::PERIOD;
        (lacks_start || covered.end < self.span.end)
            .then_some("That is only part of the span: the rest has no accounts, or none yet")
    }

    /// With its offset, which tells the two periods of an autumn night's 02:00 apart.
    pub fn show(&self, time: Timestamp) -> String {
        match self.zone.to_offset(time) {
            offset if offset.is_zero() => time.to_string(),
            offset => time.display_with_offset(offset).to_string(),
        }
    }
}

fn instant(text: &str, zone: &TimeZone) -> Result<Timestamp> {
    if let Ok(time) = text.parse() {
        return Ok(time);
    }
    let wrong = |_| anyhow!("{text:?} is not like 2027-03-28 or 2027-03-28T06:00");
    let local: DateTime = text.parse().map_err(wrong)?;
    let named = Pieces::parse(text).and_then(|it| it.to_time_zone());
    let named = named.map_err(|_| anyhow!("{text:?} names no time zone, such as Europe/Berlin"))?;
    let zone = named.as_ref().unwrap_or(zone);
    // Such a date means no end, and may be past the last instant.
    if local.year() == 9999 {
        return Ok(Timestamp::MAX);
    }
    // In some zones the clocks change at midnight.
    if local == local.start_of_day() {
        return Ok(zone.to_timestamp(local)?);
    }
    let unclear = |_| anyhow!("the clocks change at {text}, so give its offset, such as +01:00");
    (zone.to_ambiguous_timestamp(local).unambiguous()).map_err(unclear)
}

#[test]
fn a_day_has_the_periods_that_its_clocks_give_it() {
    let berlin = |from, until| Times::parse(from, until, "Europe/Berlin");
    for (from, until, periods) in [
        ("2027-03-28", "2027-03-29", 92),
        ("2027-10-31", "2027-11-01", 100),
        ("2027-06-01", "2027-06-01T00:00Z", 8),
    ] {
        let Range { start, end } = berlin(from, until).unwrap().span;
        assert_eq!(end.duration_since(start), grid::PERIOD * periods);
    }
    let night = berlin("2027-10-31T02:00+02:00", "2027-10-31T02:00+01:00").unwrap();
    assert_eq!(night.show(night.span.start), "2027-10-31T02:00:00+02:00");
    assert_eq!(night.show(night.span.end), "2027-10-31T02:00:00+01:00");
    let cause = |from, until| berlin(from, until).err().unwrap().to_string();
    assert!(cause("2027-10-31T02:30", "2027-11-01").contains("clocks change"));
    assert!(cause("2027-10-31", "2027-10-31").contains("next day"));
    assert!(cause("31.10.2027", "2027-11-01").contains("is not like"));
}

#[test]
fn a_time_is_in_the_zone_that_it_names() {
    let from = |text| Times::parse(text, "2028-01-01", "UTC").map(|it| it.span.start.to_string());
    let berlin = from("2027-01-08T23:00[Europe/Berlin]");
    assert_eq!(berlin.unwrap(), "2027-01-08T22:00:00Z");
    assert!(from("2027-01-08T23:00[Europe/Nowhere]").is_err());
}
