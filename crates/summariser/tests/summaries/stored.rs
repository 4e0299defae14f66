//! A stored summary doesn't depend on the prover that made it, on its outer bound or on the readers.

use certificate::{Certified, Evidence, Method, Rejected, Spool, check_by};
use flexgate_summariser::{Run, Settings, WarmStart};
use grid::{Area, AreaFiles, Basis, Conditions, Day, PERIOD, Validity};
use recheck::{Outer, Verdict, check_outer};
use summary::{Digest, Facets, Summary};
use synthetic::{AreaKind, AreaSpec};

use crate::feeder::{self, BATTERY, CHARGER, PERIODS, SOLAR};
use crate::judge::full;

/// As `certificate::check`, and the outer bound must be confirmed too.
pub fn check(day: &Day, summary: Summary, evidence: Evidence) -> Result<Certified, Rejected> {
    let certified = certificate::check(day, summary, evidence)?;
    let outer = check_outer(day, certified.summary(), certified.evidence());
    assert_eq!(outer, Ok(Outer::Confirmed), "{}", day.area);
    Ok(certified)
}

/// The same, and the verifier alone must agree.
pub fn check_both(day: &Day, summary: Summary, evidence: Evidence) -> Result<Certified, Rejected> {
    let plain = check_by(
        Method::VerifierOnly,
        day,
        summary.clone(),
        evidence.clone(),
        &|_| (),
    );
    let quickest = check(day, summary, evidence);
    assert_eq!(
        quickest.as_ref().err(),
        plain.as_ref().err(),
        "{}",
        day.area
    );
    quickest
}

/// The evidence as a release that published this summary would have stored it.
pub fn naming(evidence: &Evidence, summary: &Summary) -> Evidence {
    let mut bytes = evidence.to_bytes().unwrap();
    let at = (bytes.windows(32).position(|it| it == evidence.digest().0)).unwrap();
    bytes[at..at + 32].copy_from_slice(&Digest::of(&summary.encode()).0);
    bytes.truncate(bytes.len() - 32);
    bytes.extend(Digest::of(&bytes).0);
    Evidence::from_bytes(&bytes, None).unwrap()
}

/// The feeder, with this rating on its last section.
fn rated(mva: f64) -> AreaFiles {
    let mut files = feeder::files(&[SOLAR, BATTERY, CHARGER]);
    let network = String::from_utf8(files.network).unwrap();
    files.network = network
        .replace("0.04 0 3 0", &format!("0.04 0 {mva} 0"))
        .into();
    files
}

/// As `flexgate check` does.
fn prove(
    files: &AreaFiles,
    summary: &Summary,
    evidence: &Evidence,
) -> Result<Verdict, recheck::Error> {
    let evidence = Evidence::from_bytes(&evidence.to_bytes().unwrap(), None).unwrap();
    let conditions = Conditions::new(summary.periods[0].start, PERIODS);
    let basis = evidence.basis_for(files).unwrap();
    recheck::prove(
        (files, &conditions),
        basis,
        (summary, &evidence),
        Default::default(),
    )
}

#[test]
fn an_outer_bound_that_is_not_confirmed_leaves_the_set_proved() {
    let files = rated(3.0);
    let (summary, evidence) = full(&feeder::day_of(&files)).unwrap().into_parts();
    let lack = |tamper: &dyn Fn(&mut summary::Period)| {
        let mut tighter = summary.clone();
        tamper(&mut tighter.periods[8]);
        match prove(&files, &tighter, &naming(&evidence, &tighter))
            .unwrap()
            .outer
        {
            Outer::Confirmed => 0.0,
            Outer::Within { mva, period: 8 } => mva,
            other => panic!("{other}"),
        }
    };
    assert_eq!(lack(&|_| ()), 0.0);
    let of_error = lack(&|it| it.error_mva -= 0.001);
    assert!((0.0009..0.0011).contains(&of_error), "{of_error}");
    let of_facet = lack(&|it| {
        let mut values = it.outer.values().to_vec();
        values[2] -= 0.1;
        it.outer = Facets::from_values(2, values);
    });
    assert!((0.05..0.101).contains(&of_facet), "{of_facet}");
}

/// Its release is taken to have read every rating of that section as 3 MVA.
#[test]
fn a_proof_holds_for_its_own_day_however_its_files_are_read_later() {
    let (summary, evidence) = full(&feeder::day_of(&rated(3.0))).unwrap().into_parts();
    let validity = |files: &AreaFiles| {
        let verdict = prove(files, &summary, &evidence.clone().read_from(files)).unwrap();
        (verdict.validity, verdict.outer == Outer::Confirmed)
    };
    assert_eq!(validity(&rated(3.0)), (Validity::Current, true));
    assert_eq!(validity(&rated(2.5)), (Validity::Untied, true));
    // The area can carry more than that release knew.
    assert_eq!(validity(&rated(4.0)), (Validity::Current, false));
    let refused = rated(-1.0);
    assert!(Area::parse(&refused).is_err());
    assert_eq!(validity(&refused), (Validity::Untied, true));
}

#[test]
fn its_own_day_excuses_no_files_that_were_edited() {
    let (summary, evidence) = full(&feeder::day_of(&rated(3.0))).unwrap().into_parts();
    let evidence = evidence.read_from(&rated(3.0));
    let refusal = prove(&rated(2.5), &summary, &evidence).err().unwrap();
    assert!(refusal.to_string().contains("is not proved"), "{refusal}");
    prove(&rated(3.5), &summary, &evidence).unwrap();
}

#[test]
fn the_day_adds_little_to_the_evidence() {
    let area = Area::parse(&AreaSpec::of_kind(AreaKind::Radial, 1, 500).files(96)).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
    let whole = full(&day).unwrap().evidence().to_bytes().unwrap().len();
    let own = day.stored().0.concat().len();
    assert!(own * 20 <= whole - own, "{own} of {whole} bytes");
}

#[test]
fn the_next_cycle_shares_the_stored_wiring_unless_that_is_damaged() {
    let (area, folder) = (
        Area::parse(&rated(3.0)).unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let mut warm = WarmStart::default();
    // Where its own new file has the wiring.
    let mut prove = |cycle: i32| {
        let conditions = Conditions::new(area.forecast.start + PERIOD * cycle, PERIODS);
        let (day, spool) = (
            area.day(&conditions).unwrap(),
            Spool::in_folder(folder.path()).unwrap(),
        );
        let run = Run::resuming(&day, spool, &(), &mut warm).unwrap();
        let index = run
            .full(&Settings::default(), &mut warm)
            .unwrap()
            .evidence()
            .to_index();
        let evidence = Evidence::from_bytes(&index.unwrap(), Some(folder.path())).unwrap();
        assert_eq!(evidence.basis(), Ok(Basis::Day(day.stored())));
        let (file, [wiring, _]) = (evidence.files().last().unwrap().to_owned(), day.stored().0);
        let at = std::fs::read(&file)
            .unwrap()
            .windows(wiring.len())
            .position(|it| it == wiring);
        at.map(|at| (file, at))
    };
    let (file, at) = prove(0).unwrap();
    assert_eq!(prove(1), None);
    let mut bytes = std::fs::read(&file).unwrap();
    bytes[at + 20] ^= 1;
    std::fs::write(file, bytes).unwrap();
    assert!(prove(2).is_some());
    assert_eq!(prove(3), None);
}

#[test]
fn the_verifier_confirms_a_store_that_is_huge_for_its_base() {
    for (mwh, soc) in [(1e6, 1.0), (1e6, 0.0), (9e5, 0.999_999)] {
        let mut files = feeder::files(&[&format!("lake,1,battery,1,0.6,1.1,{mwh},{soc},0.93,,")]);
        let network = String::from_utf8(files.network).unwrap();
        files.network = (network.replace("baseMVA = 10", "baseMVA = 0.1"))
            .replace(" 0.0", " 0.000")
            .into();
        let day = feeder::day_of(&files);
        let (summary, evidence) = full(&day).unwrap().into_parts();
        check_by(Method::VerifierOnly, &day, summary, evidence, &|_| ()).unwrap();
    }
}

#[test]
fn a_store_on_a_q_of_u_curve_has_its_whole_power_within_outer() {
    let mut files = feeder::files(&[]);
    let devices = "id,bus,kind,p_mw,s_mva,e_mwh,soc,q_of_u\nb,2,battery,1,1,8,0.5,0.95:0.6 0.98:0 1.03:0 1.05:-0.6\n";
    files.devices = Some(format!("{devices}c,2,battery,0.01,0.01,8,0.5,\n").into());
    let day = feeder::day_of(&files);
    let (summary, evidence) = full(&day).unwrap().into_parts();
    for power in [-0.1, 0.1] {
        let outputs = [power.into(), 0.0.into()];
        let made = day.solve(&day.period(0), &outputs, 1.02).unwrap().0 * 10.0;
        let mut facets = summary.periods[0].outer.iter();
        assert!(facets.all(|(row, bound)| row[0] * made.re + row[1] * made.im <= bound));
    }
    check_both(&day, summary, evidence).unwrap();
}
