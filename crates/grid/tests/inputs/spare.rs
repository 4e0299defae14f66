//! Columns that nothing reads.

use flexgate_grid::table::Table;

/// Each list's name, the columns that are read, and a row of them.
const LISTS: [[&str; 3]; 4] = [
    ["switching.csv", "branch,closed", "2,1"],
    ["outages.csv", "id", "shed"],
    ["interfaces.csv", "area,bus", "a001,7"],
    ["meter.csv", "time,p_mw", "2027-06-01T10:00:00Z,3"],
];

/// Takes a column as its name and its cells, with bars between.
fn refusal([file, header, row]: [&str; 3], column: &str) -> Option<String> {
    let mut cells = column.split('|');
    let mut text = format!("{header},{}\n", cells.next().unwrap());
    cells.for_each(|cell| text += &format!("{row},{cell}\n"));
    let read = Vec::from_iter(header.split(','));
    Some(
        Table::parse_list(file, text.as_bytes(), &read, &[])
            .err()?
            .to_string(),
    )
}

#[track_caller]
fn assert_refused(lists: &[[&str; 3]], question: &str, columns: &[&str]) {
    for (&list, column) in lists
        .iter()
        .flat_map(|it| columns.iter().map(move |own| (it, own)))
    {
        let (said, name) = (refusal(list, column), column.split('|').next().unwrap());
        let is_named = |it: &String| it.contains(name) && it.contains(&format!("say {question} a"));
        assert!(
            said.as_ref().is_some_and(is_named),
            "{column} in {}: {said:?}",
            list[0]
        );
    }
}

#[test]
fn one_that_may_say_whether_a_row_counts_is_refused_by_name() {
    let columns = [
        "in_service|True|False",
        "inService|0",
        "active|False|False",
        "Enabled|no",
        "status|cancelled",
        "Status|1|0",
        "BR_STATUS|0",
        "outserv|1",
        "out of service|x|",
        "is_deleted|true",
        "quality|good|suspect",
        "controllable|False",
        "storniert|ja|",
        "gültig|1|0",
        "situation|in service|out of service",
    ];
    assert_refused(&LISTS, "whether", &columns);
    assert_refused(&LISTS[1..2], "whether", &["in_service|True"]);
}

#[test]
fn so_is_one_that_may_say_when() {
    let columns = [
        "from|2027-06-02T08:00:00Z",
        "until||2027-06-02T08:00:00Z",
        "validFrom|tomorrow",
        "Start Time|8:00",
        "end_period|40",
        "duration_h|4",
        "commissioned|2019-05-01|2030-01-01",
        "build_year|2031",
    ];
    assert_refused(&LISTS, "when", &columns);
    let moments = [
        "time|2027-06-02T08:00:00Z",
        "period|88",
        "Termin|2.6.2027",
        "x|6/2/27",
    ];
    assert_refused(&LISTS[..3], "when", &moments);
}

#[test]
fn so_is_one_that_may_say_how_much() {
    let columns = [
        "scaling|1|0.5",
        "scaling|0",
        "count|3",
        "n_inverters|12",
        "sign|-1",
        "unit|kW",
    ];
    assert_refused(&LISTS, "how much", &columns);
    let limits = [
        "max_mw|0",
        "available_mw|1.5",
        "sn_mva|2",
        "Rated kW|400",
        "percent|50",
        "price_up|40",
        "plan_profile|market",
        "reserve_mw|10",
    ];
    assert_refused(&LISTS[..3], "how much", &limits);
}

#[test]
fn a_label_passes_and_so_does_a_column_that_changes_nothing() {
    let labels = [
        "note|out of service|until Friday",
        "note_from|2027-06-02",
        "reason|broken",
        "owner|Mill Ltd",
        "service_company|Acme",
        "from_bus|3|4",
        "feeder|0|1",
        "Unnamed: 0|0|1",
        "serial_number|1234|77",
        "latitude|52.1",
        "vn_kv|20",
        "unit|Block A",
        "firmware|1.2.3",
        "updated_at|2027-06-01T09:00:00Z",
        "commissioned|2019-05-01",
        "power_factor|0.95",
        "from||",
        "active|True|true",
        "status|approved",
        "cancelled|0|",
        "scaling|1.0|1",
    ];
    for (list, column) in LISTS.into_iter().flat_map(|it| labels.map(|own| (it, own))) {
        assert_eq!(refusal(list, column), None, "{column} in {}", list[0]);
    }
    assert_eq!(refusal(LISTS[0], "in_service|True"), None);
    for reading in [
        "s_mva|3.1",
        "max_kw|3200",
        "local_time|2027-06-01 12:00",
        "soc_percent|40",
    ] {
        assert_eq!(refusal(LISTS[3], reading), None, "{reading}");
    }
}

#[test]
fn cells_that_say_off_in_words_are_refused_under_any_name() {
    let void = ["approval|approved|rejected", "workflow|Draft|released"];
    assert_refused(&LISTS, "whether", &void);
    let stopped = [
        "connection|connected|disconnected",
        "lifecycle|existing|planned",
        "stage|Operational|Under construction",
        "Zustand|aktiv|stillgelegt",
        "mode|auto|off",
        "oos||x",
        "must_run|1|0",
        "in_service|1|",
        "result|executed|failed",
        "type|actual|planned",
    ];
    let lists = [LISTS[0], LISTS[2]];
    assert_refused(&lists, "whether", &stopped);
    assert_refused(
        &lists,
        "when",
        &[
            "go_live||Q3 2028",
            "cod|20200101|20300101",
            "daily|08:00-16:00",
        ],
    );
    assert_refused(&lists, "how much", &["coincidence|1|0.3"]);
    assert_refused(
        &LISTS[1..2],
        "whether",
        &["status|completed", "x|in service"],
    );
    assert_refused(&LISTS[..1], "whether", &["position|closed|open"]);
}

#[test]
fn an_asset_registers_labels_pass() {
    let labels = [
        "install_date|2019-01-01|2020-02-02",
        "Inbetriebnahme|01.05.2019",
        "cod|20200101",
        "submitted_at|2026-12-01",
        "state|NY|CA",
        "country|NO",
        "model|Q.PEAK 2030",
    ];
    for (list, column) in LISTS.into_iter().flat_map(|it| labels.map(|own| (it, own))) {
        assert_eq!(refusal(list, column), None, "{column} in {}", list[0]);
    }
    let opened = ["switching.csv", "branch,closed", "2,0"];
    let dated = ["outages.csv", "row,from,until", "3,,"];
    for (list, column) in [
        (dated, "status|Scheduled|planned"),
        (LISTS[2], "status|Operational|Operational"),
        (opened, "state|open|Off"),
        (opened, "normal_position|closed"),
        (LISTS[1], "type|planned|forced"),
        (LISTS[1], "type|planned"),
        (LISTS[3], "mode|auto|off"),
    ] {
        assert_eq!(refusal(list, column), None, "{column} in {}", list[0]);
    }
}
