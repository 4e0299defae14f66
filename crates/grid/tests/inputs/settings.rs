//! `area.toml`, and the folder as a whole.

use flexgate_grid::{Area, AreaFiles, ForecastError, limits};

use crate::sample::sample;

#[test]
fn defaults_apply_and_stated_values_replace_them() {
    let plain = sample().area();
    assert_eq!(
        (
            plain.settings.band,
            plain.settings.price_per_mwh,
            plain.settings.forecast_error
        ),
        (None, 50.0, None)
    );
    assert_eq!(sample().day().band, [1.03, 1.03]);

    let mut stated = sample().setting("Interface_Voltage_PU = [1, 1.02]\r\nprice_per_mwh = 7\n[forecast_error]\nload = 0.1\nsolar = 0\n");
    stated.settings.insert(0, '\u{feff}');
    let area = stated.area();
    assert_eq!(
        (area.settings.band, area.settings.price_per_mwh),
        (Some([1.0, 1.02]), 7.0)
    );
    assert_eq!(
        area.settings.forecast_error,
        Some(ForecastError {
            load: 0.1,
            solar: 0.0
        })
    );
}

#[test]
fn a_bad_setting_is_refused_by_name() {
    let cases = [
        (
            "interface_voltage = [1.02, 1.03]",
            "\"interface_voltage\": unknown key",
        ),
        (
            "interface_voltage_pu = [1.03, 1.02]",
            "interface_voltage_pu",
        ),
        ("interface_voltage_pu = [1,02, 1,03]", "line 4"),
        ("supply_voltage_pu = [100, 120]", "supply_voltage_pu"),
        ("price_per_mwh = nan", "price_per_mwh"),
        ("battery_reserve = 20", "battery_reserve"),
        ("forecast_error.load = 10", "forecast_error.load"),
        ("ID = \"other\"", "given twice"),
    ];
    for (line, words) in cases {
        sample().setting(line).is_refused(&["area.toml", words]);
    }
    sample()
        .setting(&"#".repeat(limits::TOML_BYTES))
        .is_refused(&["area.toml", "limit of 1 MiB"]);
    sample()
        .with("\"mill\"", "\"../mill\"")
        .is_refused(&["id", "slash"]);
    sample()
        .with("\"network.m\"", "\"../network.m\"")
        .is_refused(&["within the area's folder"]);
}

#[test]
fn every_files_problems_come_at_once() {
    let broken = sample()
        .setting("colour = 1")
        .then("mpc.bus(2, 2) = 9;")
        .with("solar,2,", "solar,x,")
        .with("10:15:00Z", "noon");
    let files: Vec<String> = Area::parse(&broken.files())
        .unwrap_err()
        .problems
        .into_iter()
        .map(|it| it.file)
        .collect();
    assert_eq!(
        files,
        ["area.toml", "network.m", "profiles.csv", "devices.csv"]
    );
}

#[test]
fn a_folder_reads_back_and_a_misnamed_or_huge_file_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (path, files) = (folder.path(), sample().files());
    files.write(path).unwrap();
    assert_eq!(AreaFiles::read(path).unwrap(), files);

    std::fs::rename(path.join("devices.csv"), path.join("Devices.csv.txt")).unwrap();
    assert!(
        AreaFiles::read(path)
            .unwrap_err()
            .to_string()
            .contains("Devices.csv.txt")
    );
    std::fs::remove_file(path.join("Devices.csv.txt")).unwrap();
    assert_eq!(AreaFiles::read(path).unwrap().devices, None);

    std::fs::File::create(path.join("network.m"))
        .unwrap()
        .set_len(limits::FILE_BYTES as u64 + 1)
        .unwrap();
    assert!(
        AreaFiles::read(path)
            .unwrap_err()
            .to_string()
            .ends_with("network.m: it is past the limit of 256 MiB")
    );
}
