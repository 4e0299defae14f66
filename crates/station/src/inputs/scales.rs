//! Finds the devices' figures that a forecast was written for, from its basis.

use std::collections::BTreeMap;

use documents::{Basis, Document, Id, Revision, Snapshot};
use grid::{Area, AreaFiles};

use super::figures::Figures;
use super::review_list::{ReviewList, revision};
use super::{FORECAST, Inputs, area_files};

/// A network, and its `devices.csv` if it has one.
type Model = (Id, Option<Id>);

/// Each model is read once. One that can't be has no figures.
#[derive(Clone, Default)]
pub struct Scales(BTreeMap<Model, Option<Figures>>);

fn in_force<'a>(review_list: &ReviewList<'a>, inputs: &Inputs) -> [Option<&'a Document>; 2] {
    [&inputs.network_file, AreaFiles::DEVICES].map(|it| review_list.highest(it))
}

/// Of each file, the highest that has been accepted by now.
fn model_of(basis: &Basis, review_list: &ReviewList, inputs: &Inputs) -> Option<Model> {
    let is_accepted = |id: &&Id| {
        let held = review_list.of(&id.name.file).find(|it| it.id == **id);
        held.map_or(review_list.holdings.is_accepted(id), |it| {
            review_list.is_accepted(it)
        })
    };
    let renamed = (basis.models.iter().rev()).filter(|it| it.name.file != AreaFiles::DEVICES);
    let network = (basis.of(&inputs.network_file).chain(renamed)).find(is_accepted)?;
    let devices = basis.of(AreaFiles::DEVICES).find(is_accepted);
    Some((network.clone(), devices.cloned()))
}

impl Scales {
    /// Notes the model in force, and forgets those that no forecast needs.
    pub fn follow(&mut self, review_list: &ReviewList, set: &Snapshot<Inputs>) {
        let Ok(inputs) = &set.value else { return };
        let needed = Vec::from_iter(review_list.of(FORECAST).flat_map(|it| it.context.models()));
        self.0.retain(|model, _| {
            needed.contains(&&model.0) && model.1.iter().all(|it| needed.contains(&it))
        });
        if let [Some(network), devices] = in_force(review_list, inputs) {
            let model = (network.id.clone(), devices.map(|it| it.id.clone()));
            self.0.insert(model, Some(inputs.figures.clone()));
        }
    }

    pub fn of(
        &mut self,
        forecast: &Document,
        review_list: &ReviewList,
        set: &Snapshot<Inputs>,
    ) -> Option<Figures> {
        let inputs = set.value.as_deref().ok()?;
        if came_just_after_model(forecast, review_list, inputs) {
            return Some(inputs.figures.clone());
        }
        let models = forecast.context.bases.iter();
        // If one copy was given the newer model first, then that was sent first.
        let model = models
            .filter_map(|it| model_of(it, review_list, inputs))
            .max()?;
        if let Some(known) = self.0.get(&model) {
            return known.clone();
        }
        let bytes = |id| Some(review_list.holdings.basis(id)?.bytes.to_vec());
        let files = AreaFiles {
            network: bytes(&model.0)?,
            devices: model
                .1
                .as_ref()
                .map_or(Some(None), |it| bytes(it).map(Some))?,
            profiles: forecast.bytes.to_vec(),
            ..area_files(&set.files).ok()?
        };
        let figures = Area::parse_in_force(&files).map(|it| Figures::of(&it.devices));
        self.0.entry(model).or_insert(figures.ok()).clone()
    }
}

/// Documents that are found in one look are not each other's basis, and only their markers' dates order them.
fn came_just_after_model(forecast: &Document, review_list: &ReviewList, inputs: &Inputs) -> bool {
    let own = revision(forecast);
    let mut models = in_force(review_list, inputs).into_iter().flatten();
    let is_late = forecast.context.bases.iter().any(|it| it.after > own)
        || (review_list.of(FORECAST)).any(|it| revision(it) > own && it.arrived < forecast.arrived);
    !is_late && models.all(|it| revision(it) == Revision::FIRST || it.arrived <= forecast.arrived)
}
