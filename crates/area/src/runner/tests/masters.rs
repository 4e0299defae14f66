//! A plant that follows a control room idles while no gateway has a master.

use station::telecontrol::Masters;

use super::live::{assert_bounds, draining};
use super::plant::{Plant, at};
use super::*;

impl Plant {
    /// Its batteries drain, and gateway `g` has a master, in the first minute of period 0.
    async fn under_control() -> Self {
        let mut plant = draining([1.0; 2]).await;
        plant.go_to(0, 1.0);
        plant.look("g", true, true);
        plant
    }

    fn look(&self, gateway: &str, has_outputs: bool, is_linked: bool) {
        self.rig.station.post.send(Event::Masters(Masters {
            gateway: gateway.into(),
            points_file: format!("that of {}", gateway.trim_end_matches(" afresh")),
            has_outputs,
            is_linked,
            silent_for: is_linked.then_some(Duration::ZERO),
        }));
        self.rig.guard();
    }

    fn idle_until(&mut self, minutes: f64) {
        let held = self.mwh;
        self.go_to(0, minutes);
        self.mwh = held;
    }

    fn has_gap_after(&self, minutes: f64) -> bool {
        let gaps = self.rig.station.step(|it| it.record()).account.gaps;
        gaps.iter().any(|it| it.end > at(0, minutes))
    }
}

#[tokio::test]
async fn a_restart_forgets_no_lost_master_whatever_other_gateways_say() {
    for has_outputs in [false, true] {
        let mut plant = Plant::under_control().await;
        plant.idle_until(1.5);
        plant.idle_until(2.4);
        plant.restart();
        plant.look("other", has_outputs, false);
        plant.idle_until(9.0);
        assert_bounds(&plant);
    }
}

#[tokio::test]
async fn a_master_that_returns_with_a_restart_leaves_all_of_its_absence_booked() {
    let mut plant = Plant::under_control().await;
    plant.idle_until(1.1);
    plant.idle_until(2.0);
    plant.restart();
    plant.look("g", true, true);
    assert!(plant.has_gap_after(1.99));
}

#[tokio::test]
async fn the_registry_tells_a_wiped_area_that_it_had_a_master() {
    let mut plant = Plant::under_control().await;
    let carriers = |plant: &Plant| plant.rig.station.step(|it| it.record()).carriers;
    let mut noted = state::Note::default();
    noted.carriers = carriers(&plant);
    let noted = state::Note::decode(&noted.encode());
    plant.lose_state();
    plant.restart();
    plant.rig.station.post.send(Event::Noted(noted));
    plant.read();
    plant.pass_fallback(1.5).await;
    plant.go_to(1, 5.0);
    assert!(plant.has_gap_after(19.0));
}

#[tokio::test]
async fn an_area_knows_of_its_master_after_a_restore_to_before_the_first() {
    for went_back_to_files in [false, true] {
        let mut plant = draining([1.0; 2]).await;
        let mut config = plant.rig.station.config.clone();
        config.registry.identity = Credentials(plant.rig.folder.path().join("keys"));
        fs::create_dir(&config.registry.identity.0).unwrap();
        plant.start_with(&config);
        plant.study();
        plant.go_to(0, 1.0);
        plant.look("g", true, true);
        plant.look("g", !went_back_to_files, !went_back_to_files);
        plant.lose_state();
        plant.restart();
        plant.read();
        plant.pass_fallback(1.5).await;
        plant.go_to(1, 5.0);
        assert_eq!(plant.has_gap_after(19.0), !went_back_to_files);
    }
}

#[tokio::test]
async fn a_restart_costs_no_gap_if_the_master_stays_or_the_plant_has_gone_back_to_the_files() {
    for stays in [true, false] {
        let mut plant = Plant::under_control().await;
        plant.look("g", stays, stays);
        plant.restart();
        for _ in 0..10 {
            plant.wait(Duration::from_secs(1));
            if stays {
                plant.look("g", true, true);
            }
        }
        assert!(!plant.has_gap_after(1.0));
    }
}

#[tokio::test]
async fn only_the_carrier_takes_the_plant_back_to_the_files_though_its_state_folder_is_new() {
    for (name, is_carrier) in [("g afresh", true), ("other", false)] {
        let mut plant = Plant::under_control().await;
        for second in 0..10 {
            if second == 4 {
                plant.restart();
            }
            plant.look(name, false, false);
            plant.wait(Duration::from_secs(1));
        }
        plant.idle_until(9.0);
        assert_eq!(plant.has_gap_after(2.0), !is_carrier, "{name}");
    }
}
