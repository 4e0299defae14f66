//! Names the other formats in which a grid may come.

use crate::Error;

/// Each says what it is within this many bytes.
const HEAD_BYTES: usize = 4096;

/// A refusal that names the file's format, if that is known. It is only for a file that isn't a case.
pub fn refusal(file: &str, bytes: &[u8]) -> Option<Error> {
    let cause = format!(
        "this is {}, not a MATPOWER .m case: convert it with tools/convert, as docs/scheduler.md shows",
        format(&bytes[..bytes.len().min(HEAD_BYTES)])?
    );
    Some(Error::new(file, "", cause))
}

fn format(head: &[u8]) -> Option<&'static str> {
    let text = encoding_rs::UTF_8.decode(head).0;
    let has =
        |opening: &str, sign: &str| text.trim_start().starts_with(opening) && text.contains(sign);
    let known = [
        (has("<", "/schema/iidm/"), "a PowSyBl XIIDM file"),
        (has("{", "\"forecastDistance\""), "a PowSyBl JIIDM file"),
        (has("<", "iec.ch/TC57"), "a CGMES file"),
        (
            head.starts_with(b"PK\x03\x04"),
            "a ZIP archive, perhaps of CGMES files",
        ),
        (has("MATLAB", "MAT-file"), "a MATLAB .mat file"),
        (is_raw(&text), "a PSS/E RAW file"),
    ];
    Some(known.into_iter().find(|it| it.0)?.1)
}

/// Its first record has a change code of 0 or 1 and the base MVA, and at most four numbers more.
fn is_raw(text: &str) -> bool {
    let first = text.lines().find(|it| !it.trim_start().starts_with("@!"));
    let record = first
        .and_then(|it| it.split('/').next())
        .unwrap_or_default();
    let cells = record.split([',', ' ', '\t']).filter(|it| !it.is_empty());
    let numbers: Option<Vec<f64>> = cells.map(|it| it.parse().ok()).collect();
    matches!(numbers.as_deref(), Some([0.0 | 1.0, (1.0..), rest @ ..]) if rest.len() <= 4)
}

#[test]
fn other_formats_are_refused_by_name() {
    for (text, name) in [
        (
            " 0,   100.00, 33, 0, 1, 60.00     / PSS(R)E-33.5\r\n\r\n\r\n1,'A'",
            "PSS/E RAW",
        ),
        ("@!IC,SBASE,REV\n0 100.0 35 0 0 50.0\n", "PSS/E RAW"),
        (
            "\u{feff}<?xml?><rdf:RDF xmlns:cim=\"http://iec.ch/TC57/CIM100#\">",
            "a CGMES",
        ),
        ("PK\x03\x04", "of CGMES"),
        (
            "<iidm:network xmlns:iidm=\"http://www.powsybl.org/schema/iidm/1_12\">",
            "XIIDM",
        ),
    ] {
        let error = super::Case::parse("grid", text.as_bytes()).unwrap_err();
        assert!(error.to_string().contains(name), "{error}");
    }
    assert!(refusal("grid", b"% from iec.ch/TC57\nmpc.bus = [").is_none());
}
