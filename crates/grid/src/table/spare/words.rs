//! The words that let a spare column pass. `docs/inputs.md` names each kind.

/// Each is a label by itself.
pub const LABELS: &str = "note notes comment comments remark remarks label labels description desc info text title edition \
    name names id uuid guid mrid eic index ref reference reason cause ticket \
    owner operator company customer contact email phone author user manufacturer vendor supplier make brand \
    model firmware serial technology fuel farm park site \
    bus node station substation feeder area zone region \
    location country land county district province municipality city town street address postcode zip \
    latitude longitude lat lon lng coordinates geo voltage vn kv \
    bemerkung bemerkungen kommentar beschreibung bezeichnung grund betreiber eigentümer hersteller standort ort plz";
/// A column of such a name holds either a thing's name or its state, as a `breaker` of 0 does.
pub const THINGS: &str = "asset device plant project equipment element line branch switch breaker transformer generator meter tag tags";
/// Labels that equipment may also be called.
pub const PLACES: &str = "farm park site station substation feeder unit";
pub const NUMBERS: &str = "number no nr code key";
/// Each is a label only beside another, as in `serial_number`.
pub const QUALIFIERS: &str =
    "number no nr code key type level long short full display external internal std postal service";
/// These are labels whole.
pub const PHRASES: [&str; 7] = [
    "annual mwh",
    "annual kwh",
    "power factor",
    "cos phi",
    "cosphi",
    "pf",
    "current source",
];
/// `from_bus` names a place, where `from` names a time.
pub const ENDS: [&str; 2] = ["from to", "bus node station substation"];
/// What a `type` may be, and what a list of outages may give as one.
pub const TYPES: &str = "load residential household commercial industrial pv solar wind wp wt onshore offshore rooftop \
    battery bess storage charger ev chp hydro biomass biogas gas coal lignite oil nuclear ccgt ocgt thermal \
    wye delta line cable ol cs transformer generator branch cb ds lbs ls breaker disconnector";
pub const OUTAGE_TYPES: &str = "planned unplanned forced scheduled maintenance fault broken";
/// What a `state` may be: one of the USA, Canada, Australia or Germany. Other codes, such as `OS`, may be a status.
pub const REGIONS: &str = "AL AK AZ AR CA CO CT DC DE FL GA HI ID IL IN IA KS KY LA ME MD MA MI MN MS MO MT NE NV NH \
    NJ NM NY NC ND OH OK OR PA PR RI SC SD TN TX UT VT VA WA WV WI WY AB BC MB NB NL NS NT NU ON PE QC SK YT \
    ACT NSW QLD SA TAS VIC BW BY BE BB HB HH HE MV NI NW RP SL SN ST SH TH";
/// A `unit` that holds one of these says how to read its row's figures.
pub const MEASURES: &str = "w wp wh var varh va watt kilowatt megawatt";

/// These say when a row was written, and not when it counts.
pub const HISTORY: &str = "created updated update modified changed edited exported received recorded entered \
    inspected inspection serviced submitted reported logged issued";
/// Equipment that was built before this release has counted ever since.
pub const BUILDING: &str = "commissioned commissioning installed installation built build install \
    construction constructed manufacture manufactured purchase purchased cod inbetriebnahme \
    inbetriebnahmedatum baujahr";
pub const MOMENTS: &str = "time date datetime timestamp year at on by last utc local datum zeit";
/// What a list of readings may also have measured.
pub const READINGS: &str = "p q s u v i f l a hz w kw mw var kvar mvar va kva mva wh kwh mwh kvarh mvarh kv ka pu percent pct c \
    power active reactive apparent energy current voltage frequency temperature temp soc soh \
    min max avg mean peak total";

/// These say nothing by themselves.
pub const FILLERS: &str = "is in of the flag code row device element unit br gen";
/// A row counts where these are true, and where those are false.
pub const COUNTS: [&str; 2] = [
    "active aktiv enabled enable valid used use include included confirmed approved applied apply counts status stat state quality ok",
    "inactive inaktiv disabled invalid cancelled canceled deleted withdrawn ignore ignored skip exclude excluded \
     tentative draft pending provisional test rejected",
];
/// The same, but they are said of the equipment, which a list of outages says the opposite of.
pub const RUNS: [&str; 2] = [
    "service inservice inserv betrieb online available connected energised energized operational operating running \
     committed controllable dispatchable",
    "out outserv outage oos offline unavailable disconnected retired decommissioned mothballed removed broken faulty \
     fault failed tripped blocked locked maintenance stillgelegt",
];
/// A row counts in full where these are 1.
pub const FACTORS: &str = "scaling scale factor faktor multiplier count anzahl quantity qty parallel share weight \
    probability availability sign df coincidence simultaneity diversity gleichzeitigkeit gleichzeitigkeitsfaktor";
/// A load doesn't follow its voltage where these are 0.
pub const RESPONSES: &str = "const z i p q percent";

/// Cells that say that a row counts, and that it doesn't.
pub const TRUE: &str = "true yes y wahr ja active aktiv enabled valid good ok confirmed approved";
pub const FALSE: &str =
    "false no n falsch nein inactive disabled invalid cancelled canceled deleted";
/// Cells that say so of the equipment, or of an action on it.
pub const RUNNING: &str = "on online available in_service inservice operational operating in_operation in_use running \
    connected energised energized existing commissioned installed in_betrieb executed done completed successful";
/// A switch's positions: open, and closed.
pub const POSITIONS: [&str; 2] = [
    "open opened off out disconnected tripped offen aus",
    "closed close on in connected geschlossen ein",
];
pub const POSITION: &str = "position state status switch breaker stellung zustand";
/// A switch's normal position may differ from its present one.
pub const NORMAL: &str = "normal normally default previous old";

pub fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

/// In lower case. `validFrom` and `Valid from` have the same.
pub fn words(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    for (own, before) in name.chars().zip(" ".chars().chain(name.chars())) {
        let is_unit = before == 'k' && "WV".contains(own);
        spaced.extend((own.is_uppercase() && before.is_lowercase() && !is_unit).then_some(' '));
        spaced.extend(own.to_lowercase());
    }
    let words = spaced.split(|it: char| !it.is_alphabetic());
    words.filter(|it| !it.is_empty()).map(Into::into).collect()
}
