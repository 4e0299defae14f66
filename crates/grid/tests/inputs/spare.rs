//! Columns that nothing reads.

use flexgate_grid::table::Table;
use proptest::prelude::*;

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
fn assert_refused(lists: &[[&str; 3]], columns: &[&str]) {
    for (&list, column) in lists
        .iter()
        .flat_map(|it| columns.iter().map(move |own| (it, own)))
    {
        let (said, name) = (refusal(list, column), column.split('|').next().unwrap());
        let is_named = |it: &String| it.contains(name) && it.contains("note_");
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
        "active|False|False",
        "Enabled|no",
        "status|cancelled",
        "Status|1|0",
        "BR_STATUS|0",
        "out of service|x|",
        "is_deleted|true",
        "quality|good|suspect",
        "storniert|ja|",
        "gültig|1|0",
        "situation|in service|out of service",
    ];
    assert_refused(&LISTS, &columns);
    assert_refused(&LISTS[1..2], &["in_service|True"]);
    assert_refused(
        &[LISTS[0], LISTS[2], LISTS[3]],
        &["inService|0", "outserv|1", "controllable|False"],
    );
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
    assert_refused(&LISTS, &columns);
    let moments = [
        "time|2027-06-02T08:00:00Z",
        "period|88",
        "Termin|2.6.2027",
        "x|6/2/27",
    ];
    assert_refused(&LISTS[..3], &moments);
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
    assert_refused(&LISTS, &columns);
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
    assert_refused(&LISTS[..3], &limits);
}

#[test]
fn the_advice_says_what_the_column_may_mean() {
    let devices = ["devices.csv", "id,p_mw", "shed,1"];
    for (column, advice) in [
        ("in_service|True|False", "may say whether a row counts"),
        ("status|cancelled", "may say whether a row counts"),
        ("gültig|1|0", "may say whether a row counts"),
        ("from|2027-06-02T08:00:00Z", "may say when a row counts"),
        ("Termin|2.6.2027", "may say when a row counts"),
        ("scaling|1|0.5", "may say how much a row counts"),
        ("unit|kW", "may say how much a row counts"),
        ("anlage|A7", "would be ignored. If it is only a label"),
    ] {
        let said = refusal(devices, column).unwrap();
        assert!(said.contains(advice), "{column}: {said}");
    }
    for (text, advice) in [
        ("id,profil\nshed,sun\n", "the column profile is missing"),
        ("id,profileshed,sun", "no row follows"),
    ] {
        let read = Table::parse_list(devices[0], text.as_bytes(), &["id"], &["profile"]);
        let said = read.err().unwrap().to_string();
        assert!(said.contains(advice), "{text}: {said}");
    }
}

#[test]
fn a_label_passes_and_so_does_a_column_that_changes_nothing() {
    let labels = [
        "note|out of service|until Friday",
        "note_from|2027-06-02",
        "reason|broken",
        "owner|Mill Ltd",
        "edition|1",
        "breaker|Q1|Q2",
        "plant_name|Mill",
        "meter_number|1",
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
    assert_refused(&LISTS, &void);
    let stopped = [
        "connection|connected|disconnected",
        "lifecycle|existing|planned",
        "stage|Operational|Under construction",
        "Zustand|aktiv|stillgelegt",
        "mode|auto|off",
        "state|OP|OS",
        "state|RE",
        "oos||x",
        "must_run|1|0",
        "in_service|1|",
        "result|executed|failed",
        "type|actual|planned",
    ];
    let lists = [LISTS[0], LISTS[2]];
    assert_refused(&lists, &stopped);
    assert_refused(
        &lists,
        &[
            "go_live||Q3 2028",
            "cod|20200101|20300101",
            "daily|08:00-16:00",
        ],
    );
    assert_refused(&lists, &["coincidence|1|0.3"]);
    assert_refused(&LISTS[1..2], &["status|completed", "x|in service"]);
    assert_refused(&LISTS[..1], &["position|closed|open"]);
    assert_refused(&LISTS[1..2], &["state|IN"]);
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
        (LISTS[1], "inService|0"),
    ] {
        assert_eq!(refusal(list, column), None, "{column} in {}", list[0]);
    }
}

#[test]
fn a_label_word_excuses_no_other_word_of_its_name() {
    let columns = [
        "status_id|operating|retired",
        "StatusDescription|Cancelled",
        "project_phase|planned",
        "in_service_by|2028-06-01",
        "unit_name|kW",
        "EinheitBetriebsstatus|In Betrieb|Endgültig stillgelegt",
        "situation|out of service (fire)",
        "decommissioning_year|2025",
        "k|0.5",
        "number|3",
        "ausser_betrieb|true|true",
        "verfügbar|0|0",
        "not_cancelled|false",
        "breaker|1|0",
        "plant|decommissioned",
        "asset_type|existing|planned",
        "unit|kWp",
        "%|50",
    ];
    assert_refused(&LISTS, &columns);
    assert_refused(&LISTS[1..2], &["out_of_service|false"]);
}

#[test]
fn a_file_in_force_excuses_only_its_own_unknown_columns() {
    let spare = |column: &str, cell: &str| {
        let text = format!("id,{column}\nshed,{cell}\n");
        let table = Table::parse("outages.csv", text.as_bytes(), &["id"]);
        table.unwrap().spare(&["id"])
    };
    let in_force = spare("anlage", "A7");
    assert!(in_force.check().is_err());
    assert_eq!(spare("anlage", "B2").check_after(Some(&in_force)), Ok(()));
    for (column, cell) in [
        ("anlage", "cancelled"),
        ("anlage", "2030-01-01"),
        ("werk", "A7"),
    ] {
        assert!(spare(column, cell).check_after(Some(&in_force)).is_err());
    }
    let emptied = Table::parse("outages.csv", b"id,anlage\n", &["id"])
        .unwrap()
        .spare(&["id"]);
    assert_eq!(emptied.check_after(Some(&in_force)), Ok(()));
    assert_eq!(in_force.check_after(Some(&emptied)), Ok(()));
    let off = spare("active", "false");
    assert!(off.check_after(Some(&off)).is_err());
}

#[test]
fn a_header_alone_empties_a_list() {
    for text in [
        "id",
        "id,reason",
        "id,Serial Number,in_service\r\n",
        ",id,note_x\n",
        "id,note_1,note-größe,Note.2,owner\n",
        "Note (on site),id\n",
        "id,Owner/Operator,Serial No.,Latitude (°),reason\n",
        "id,Address 1,Address 2\n",
        "id,Reason:,Owner*,Note?,Notes & Comments,Plant name\n",
    ] {
        let table = Table::parse_list("outages.csv", text.as_bytes(), &["id"], &[]);
        assert_eq!(table.unwrap().rows().len(), 0);
    }
    for (list, column) in [
        (LISTS[0], "normal_position|closed"),
        (LISTS[0], "Stellung|ein"),
        (LISTS[0], "#|1"),
        (LISTS[2], "phases|ABC"),
        (LISTS[2], "type_code|pv"),
        (LISTS[2], "const_z_percent|0"),
        (LISTS[3], "local_time|16:00"),
        (LISTS[3], "s_mva|3.1"),
    ] {
        let name = column.split('|').next().unwrap();
        assert_eq!([column, name].map(|it| refusal(list, it)), [None, None]);
    }
    assert!(Table::parse_list("outages.csv", b"id,near,far\n", &["id"], &[]).is_err());
    assert!(Table::parse_list("outages.csv", b"id,note\\na,fault\n", &["id"], &[]).is_err());
}

#[test]
fn a_list_is_refused_whatever_stands_in_place_of_its_line_ends() {
    let ends = [
        "`n", "\\r\\n", "|", ";", " ", "\t", "%0A", "/n", "^M", "<br>", "&#10;", "\u{85}",
        "\u{2028}",
    ];
    for glued in ["reason7", "reason7,", "reason-7", "reason/7"] {
        let text = format!("id,{glued}\n");
        assert!(Table::parse_list("outages.csv", text.as_bytes(), &["id"], &[]).is_err());
    }
    for end in ends {
        for (last, id) in [
            ("note", "near"),
            ("note_x", "7"),
            ("reason", "7"),
            ("Reason", "Line 7"),
            ("reason", "farm"),
            ("Owner", "Plant 2"),
            ("type", "farm"),
            ("plant", "farm"),
            ("reason", "unit"),
        ] {
            for rest in [",fault", ",", ""] {
                let text = format!("id,{last}{end}{id}{rest}\n");
                let table = Table::parse_list("outages.csv", text.as_bytes(), &["id"], &[]);
                assert!(table.is_err(), "{text}");
            }
        }
    }
}

proptest! {
    /// No listed word has a `zx`.
    #[test]
    fn a_column_with_an_unlisted_word_never_passes(
        list in prop::sample::select(&LISTS),
        name in "(|owner_|unit_|from_|status_|updated_|p_)zx[a-z]{0,6}(|_id|_name|_at|_kw|_note)",
        cell in "true|1|0|7.5|A7|retired|2019-05-01",
    ) {
        let column = format!("{name}|{cell}|{cell}");
        prop_assert!(refusal(list, &column).is_some());
    }

    #[test]
    fn a_list_that_has_lost_its_line_ends_is_refused(
        [file, header, row] in prop::sample::select(&LISTS),
        labels in prop::collection::vec("owner|reason|note|note_x|serial_number|from_bus|in_service", 0..3),
        first in "[a-z]{3,6}|[0-9]{1,3}|Plant|Line [0-9]",
        cell in "|owner|true|7|tower work",
        rows in 1..4_usize,
    ) {
        let rest = row.split(',').skip(1).chain(labels.iter().map(|_| &*cell));
        let row = Vec::from_iter([&*first].into_iter().chain(rest)).join(",");
        let read = Vec::from_iter(header.split(','));
        let names = Vec::from_iter(read.iter().copied().chain(labels.iter().map(|it| &**it)));
        let text = names.join(",") + &row.repeat(rows);
        prop_assert!(Table::parse_list(file, text.as_bytes(), &read, &[]).is_err(), "{}", text);
    }
}
