//! CSV files as people save them.

use flexgate_grid::table::{Cell, Table, Writer};
use flexgate_grid::{AreaFiles, limits};

use crate::sample::{DEVICES, PROFILES, Sample, sample, whole_day};

#[test]
fn other_spellings_give_the_same_day() {
    let spellings: [fn(&str) -> String; 10] = [
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
        |text| text.replace('\n', "\r"),
        |text| text.replace(',', ";").replace('.', ","),
        |text| format!("sep=;\n{}", text.replace(',', ";")),
        |text| text.replace(',', "\t"),
        |text| text.replace(',', " , "),
        |text| {
            text.lines()
                .map(|line| format!("\"{}\"\n", line.replace(',', "\", \"")))
                .collect()
        },
        |text| format!("Mill area; June\n\n{}", text.replace('\n', "\n\n,,\n")),
        |text| text.replace('\n', ",note\n"),
        |text| {
            text.split_once('\n')
                .map(|(header, rows)| {
                    format!("{}\n{rows}", header.to_uppercase().replace('_', " "))
                })
                .unwrap()
        },
    ];
    for spell in spellings {
        let spelt = Sample {
            devices: spell(DEVICES),
            profiles: spell(PROFILES),
            ..sample()
        };
        assert_eq!(
            spelt.day().digest(),
            sample().day().digest(),
            "{}",
            spelt.devices
        );
    }
    assert_eq!(
        sample().with("solar,2,", "Solar,2.0E+00,").day().digest(),
        sample().day().digest()
    );
}

#[test]
fn a_byte_order_mark_decides_the_encoding_and_nothing_else_is_guessed() {
    let wide = format!("\u{feff}{PROFILES}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let day = whole_day(&AreaFiles {
        profiles: wide,
        ..sample().files()
    })
    .unwrap();
    assert_eq!(day.digest(), sample().day().digest());
    let latin = [DEVICES.as_bytes(), b"caf\xe9,2,load,1,,,,,,,\n"].concat();
    let error = whole_day(&AreaFiles {
        devices: Some(latin),
        ..sample().files()
    })
    .unwrap_err();
    assert_eq!(
        error.to_string(),
        "devices.csv, line 6: this isn't UTF-8 text: save it as UTF-8"
    );
}

fn first_number(text: &str) -> Result<f64, String> {
    let table = Table::parse("t.csv", text.as_bytes(), &["a"]).unwrap();
    table
        .rows()
        .next()
        .unwrap()
        .number("a")
        .map_err(|error| error.to_string())
}

#[test]
fn a_number_that_could_be_thousands_needs_the_file_to_settle_it() {
    for text in [
        "a,b\n1.234,5",
        "a;b\n1,234;0,5",
        "a;b\n1.234;0.5",
        "a;b\n1,2340;5",
    ] {
        assert_eq!(first_number(text), Ok(1.234), "{text}");
    }
    for text in [
        "a;b\n1.234;0,5",
        "a,b\n\"1,234\",0.5",
        "a;b\n1,234;5",
        "a\tb\n1.234\t5",
    ] {
        assert!(
            first_number(text).unwrap_err().contains("thousands"),
            "{text}"
        );
    }
    assert!(
        first_number("a;b\n1.234,5;5")
            .unwrap_err()
            .contains("isn't a number")
    );
}

#[test]
fn rows_are_numbered_as_an_editor_numbers_them() {
    for end in ["\n", "\r\n", "\r"] {
        let text = ["Title", "", "a,b", "", "1,\"x", "y\"", "", "2,z"].join(end);
        let table = Table::parse("t.csv", text.as_bytes(), &["a"]).unwrap();
        assert_eq!(
            table.rows().map(|row| row.line()).collect::<Vec<_>>(),
            [5, 8]
        );
    }
}

#[test]
fn the_clocks_may_change() {
    let mut area = sample();
    let local = [
        "02:30:00+02:00",
        "02:45:00+02:00",
        "02:00:00+01:00",
        "02:15:00+01:00",
    ];
    for (minute, time) in ["00", "15", "30", "45"].into_iter().zip(local) {
        area = area.with(&format!("06-01T10:{minute}:00Z"), &format!("10-31T{time}"));
    }
    assert_eq!(area.day().time(3).to_string(), "2027-10-31T01:15:00Z");
}

#[test]
fn a_bad_forecast_is_refused_with_its_row() {
    let cases = [
        ("10:15:00Z", "10:15:00", ["row 3", "offset"]),
        ("10:15:00Z", "10:00:00Z", ["row 3", "duplicate"]),
        ("10:45:00Z", "11:00:00Z", ["row 5", "gap"]),
        ("0.9,0.6", "0.9,NaN", ["row 3", "sun"]),
        ("0.9,0.6", "0.9,", ["row 3", "sun"]),
        ("0.9,0.6", "0.9,-0.1", ["row 3", "from 0 to 1"]),
        ("0.9,0.6", "0,9,0.6", ["row 3", "7 cells"]),
        ("1,0.5,0.5\n", "1,0", ["row 5", "5 cells"]),
        ("time,load,sun", "time,sun,sun", ["two columns", "sun"]),
    ];
    for (old, new, [place, cause]) in cases {
        sample()
            .with(old, new)
            .is_refused(&["profiles.csv", place, cause]);
    }
}

#[test]
fn a_bad_device_is_refused_with_its_row() {
    let cases = [
        ("roof,3", "roof,7", ["row 2", "bus"]),
        ("roof,3", "store,3", ["row 3", "duplicate"]),
        ("solar,2,", "hydro,2,", ["row 2", "hydro"]),
        ("solar,2,", "solar,-2,", ["row 2", "p_mw"]),
        ("2,0.5,0.8", "2,50,0.8", ["row 3", "soc"]),
        ("2,0.5,0.8", "2,,0.8", ["row 3", "soc"]),
        ("0.3,,,cars", "0.3,,0.9,cars", ["row 4", "efficiency"]),
        (",sun,\n", ",moon,\n", ["roof", "moon"]),
        ("efficiency", "efficency", ["efficency", "missing"]),
    ];
    for (old, new, [place, cause]) in cases {
        sample()
            .with(old, new)
            .is_refused(&["devices.csv", place, cause]);
    }
}

#[test]
fn a_table_past_a_limit_is_refused() {
    let refusal = |text: String| {
        Table::parse("t.csv", text.as_bytes(), &["a"])
            .unwrap_err()
            .to_string()
    };
    assert!(refusal("a,".repeat(limits::COLUMNS + 1)).contains("50000 columns"));
    assert!(refusal(format!("a{}", "\n".repeat(limits::CELLS + 1))).contains("20000000 cells"));
}

#[test]
fn written_text_is_never_a_formula_and_reads_back_the_same() {
    let texts = ["=1+1", "-x", "@a,\"b\"", "'=1", "it's", "+"];
    let mut writer = Writer::new(Vec::new(), &["a", "b"]).unwrap();
    for text in texts {
        writer.row([Cell::Text(text), Cell::Number(-0.1)]).unwrap();
    }
    let bytes = writer.finish().unwrap();
    assert!(bytes.starts_with(b"a,b\n'=1+1,-0.1\n'-x,-0.1\n\"'@a,"));
    let table = Table::parse("t.csv", &bytes, &["a"]).unwrap();
    assert_eq!(
        table.rows().map(|row| row.text("a")).collect::<Vec<_>>(),
        texts
    );
}

#[test]
fn another_partys_text_is_no_formula_where_semicolons_part_cells() {
    let mut writer = Writer::new(Vec::new(), &["a"]).unwrap();
    writer.row([Cell::Foreign("=a;=2+2;b; @c")]).unwrap();
    assert_eq!(writer.finish().unwrap(), b"a\n'=a;'=2+2;b;' @c\n");
}

#[test]
fn a_slip_that_moves_cells_or_hides_rows_is_refused() {
    let slip = |old, new| sample().with(old, new);
    slip("load,0.25,0.1,", "load,1,5,,").is_refused(&["devices.csv, row 5", "12 cells"]);
    let refusal = |text: &str| {
        Table::parse("a.csv", text.as_bytes(), &["id"])
            .unwrap_err()
            .to_string()
    };
    assert!(refusal("id,mw,note\na,1,5,\nb,2,5,\n").contains("4 cells"));
    for text in [
        "id,note\na,\"x\nb,y\n",
        "id,note\na,\"x\nb,\"y\n",
        "id\n\"a\nb\n",
        "id,\"note\na,x\n",
    ] {
        assert!(refusal(text).contains("quote"), "{text}");
    }
    for text in ["id,mw\na,1.5,\nb,2,\n", "id,note\na,\"two\nlines\"\nb,\n"] {
        assert_eq!(
            Table::parse("a.csv", text.as_bytes(), &["id"])
                .unwrap()
                .rows()
                .len(),
            2
        );
    }
}

#[test]
fn only_numbers_show_the_decimal_mark() {
    for text in [
        "id,mw\na,\"1,125\"\nb,\"0,5\"\n",
        "id;mw\n3.1;1,125\nb;0,5\n",
    ] {
        let table = Table::parse("a.csv", text.as_bytes(), &["id"]).unwrap();
        assert_eq!(table.rows().next().unwrap().number("mw"), Ok(1.125));
    }
}

#[test]
fn data_above_the_header_is_refused_and_titles_are_not() {
    let parse = |text: &str, required: &[&str]| {
        Table::parse("a.csv", text.as_bytes(), required).map(|it| it.rows().len())
    };
    let (outages, switching) = (&["id"][..], &["branch", "closed"][..]);
    for (text, required) in [
        ("3,true\nbranch,closed\n", switching),
        ("3;1\nbranch,closed\n", switching),
        ("3,,open\nbranch,closed,note\n", switching),
        (
            "2027-06-01T10:00:00Z,1\ntime,load\n2027-06-01T10:15:00Z,1\n",
            &["time"],
        ),
    ] {
        assert!(
            parse(text, required)
                .unwrap_err()
                .to_string()
                .contains("above"),
            "{text}"
        );
    }
    for (text, required) in [
        ("Outages\nid\nroof\n", outages),
        (
            "latitude,longitude\n52.52,13.41\n\ntime,load\n2027-06-01T10:15:00Z,1\n",
            &["time"],
        ),
        ("Version,3\nload,time\n1,2027-06-01T10:15:00Z\n", &["time"]),
        ("Run,42,\n,time,load\n0,2027-06-01T10:15:00Z,1\n", &["time"]),
        (
            "Switching,\nVersion,2\n2027,\nbranch,closed\n3,1\n",
            switching,
        ),
    ] {
        assert_eq!(parse(text, required), Ok(1), "{text}");
    }
}

#[test]
fn a_title_with_a_number_is_told_from_a_device_with_blank_cells() {
    let above = |row: &str| {
        let mut sample = sample();
        let blanks = ",".repeat(sample.devices.lines().next().unwrap().split(',').count());
        sample.devices = format!("{row}{blanks}\n{}", sample.devices);
        sample
    };
    for title in [
        "Revision,12",
        "Revision,2",
        "Export,2027,Solar",
        "mill,99,pv,1",
    ] {
        assert_eq!(above(title).day().digest(), sample().day().digest());
        let warnings = above(title).area().warnings;
        assert!(warnings.iter().any(|it| it.cause.contains("for a title")));
    }
    for row in [
        "mill,2,load,1",
        "mill,2,Load",
        "mill,2,,1",
        "mill,2,pv,1",
        "mill,99,load,1",
        ",2,load,1",
        "mill;2;load;1,5;",
        "\"mill,2,load,1\"",
    ] {
        above(row).is_refused(&["above"]);
    }
}

#[test]
fn a_misspelt_limit_is_not_taken_for_a_spare_column() {
    let with_column = |name: &str| {
        let mut sample = sample();
        let cells = [name, "", "0.5", "", ""];
        let rows = sample.devices.lines().zip(cells);
        sample.devices = rows.map(|(row, cell)| format!("{row},{cell}\n")).collect();
        sample
    };
    for (name, meant) in [
        ("e_min_mw", "e_min_mwh"),
        ("min_e_mwh", "e_min_mwh"),
        ("Emin (kWh)", "e_min_mwh"),
        ("Pmax", "p_max_mw"),
        ("p_chrage_mw", "p_charge_mw"),
        ("q_max", "q_max_mvar"),
    ] {
        with_column(name).is_refused(&[name, meant]);
    }
    for name in ["max_v_pu", "p_peak_mw", "e_max_mwh"] {
        with_column(name).is_refused(&[name, "note_"]);
    }
    for name in ["owner", "farm", "note_max_v_pu", "annual_mwh"] {
        assert_eq!(with_column(name).day().digest(), sample().day().digest());
    }
}
