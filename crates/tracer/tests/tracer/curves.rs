//! Plants whose Q follows their voltage.

use grid::AreaFiles;

use super::*;

/// Six streets behind one weak feeder, each with a battery and a plant that absorbs `mvar` at 1.07 pu.
fn streets(mvar: f64) -> Day {
    let each = |row: &dyn Fn(usize) -> String| String::from_iter((3..9).map(row));
    let buses = each(&|bus| format!("{bus} 1 0.1 0.03 0 0 1 1 0 0.4 1 1.1 0.9;\n"));
    let branches = each(&|bus| format!("2 {bus} 0.03 0.08 0 1 0 0 0 0 1 -360 360;\n"));
    let curve = format!("0.93:{mvar} 0.97:0 1.03:0 1.07:-{mvar}");
    let devices = each(&|bus| {
        format!("roof{bus},{bus},solar,0.6,,,{curve}\nshed{bus},{bus},battery,0.2,2,0.5,\n")
    });
    let files = AreaFiles {
        settings: "id = 'a'\noperator = 'op'\nnetwork = 'network.m'\ninterface_voltage_pu = [1.015, 1.035]".into(),
        network: format!(
            "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 1;\nmpc.bus = [
1 3 0 0 0 0 1 1.02 0 20 1 1.1 0.9;\n2 1 0 0 0 0 1 1 0 20 1 1.055 0.95;\n{buses}];
mpc.gen = [1 0 0 99 -99 1.02 1 1 99 -99];
mpc.branch = [\n1 2 0.02 0.025 0 8 0 0 0 0 1 -360 360;\n{branches}];\n"
        )
        .into(),
        devices: Some(format!("id,bus,kind,p_mw,e_mwh,soc,q_of_u\n{devices}").into()),
        profiles: "time\n2027-06-01T10:00:00Z\n".into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

/// The steep ones send back about one and a half times any change in their voltage.
#[test]
fn steep_curves_take_about_as_many_steps_as_flat_ones() {
    let steps = [0.001, 0.27].map(|mvar| {
        let model = Model::new(&streets(mvar));
        let mut tracer = Tracer::new(&model);
        let witnesses = tracer.trace(&mut Ring::default(), &compass(0));
        assert!(
            witnesses.iter().all(|it| it.status == Status::Found),
            "{mvar}"
        );
        tracer.steps()
    });
    assert!(steps[1] <= 2 * steps[0], "{steps:?}");
}
