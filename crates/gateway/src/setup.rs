//! Reads the gateway's files, checks them against the areas' own, and drafts its points.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use disk::RealDisk;
use grid::Problems;

use crate::Config;
use crate::config::Tls;
use crate::points::{self, Extra, Points};
use crate::routes::Route;
use crate::sites::{self, Site, Sites};
use crate::tls::Handshake;

pub struct Setup {
    pub points: Points,
    pub routes: BTreeMap<String, Arc<Route>>,
    /// With its folder.
    pub pool: Option<(Arc<pool::Peers>, PathBuf)>,
    pub tls: Option<Handshake>,
    /// What concerns only some areas or rows, and may come of a change in an area's files.
    pub problems: Vec<String>,
}

fn read_points(config: &Config) -> Result<(Points, Vec<u8>)> {
    let bytes = grid::read_file(&config.points)?;
    Ok((
        Points::parse(&config.points.to_string_lossy(), &bytes)?,
        bytes,
    ))
}

impl Setup {
    pub fn read(config: &Config) -> Result<Self> {
        config.check()?;
        let file = config.points.display();
        ensure!(
            config.points.exists(),
            "there is no {file}: --draft writes one"
        );
        let (points, mut problems) = (read_points(config)?.0, Vec::new());
        points.check_complete()?;
        let sites = sites::find(config, &mut problems)?;
        let mut routes = BTreeMap::new();
        let open = |folder: &PathBuf| anyhow::Ok((pool::Peers::open(folder)?, folder.clone()));
        let pool = sites::pool_folder(config)?.map(open).transpose()?;
        if let Some((pool, _)) = &pool {
            // An area that is down now may come later, on any machine.
            for id in BTreeSet::from_iter(points.used().map(|it| &it.area)) {
                routes.insert(id.clone(), Route::pooled(pool, id).into());
            }
        }
        for (id, site) in &sites {
            let Site::Fixed(site) = site else { continue };
            match Route::new(site, sites::peers(config, site)) {
                Ok(route) => drop(routes.insert(id.clone(), route.into())),
                Err(error) => problems.push(format!("{error:#}")),
            }
        }
        find_strays(config, &points, sites, &mut problems);
        Ok(Self {
            tls: config.tls.as_ref().map(Tls::load).transpose()?,
            points,
            routes,
            pool,
            problems,
        })
    }
}

/// Notes each row that can never have a value.
fn find_strays(config: &Config, points: &Points, sites: Sites, problems: &mut Vec<String>) {
    let mut rows = Problems::default();
    for point in points.used() {
        if !sites.contains_key(&point.area) {
            let cause = format!("area is {:?}, which is not among the areas", point.area);
            rows.add(points.error(point, cause));
        } else if point.signal.is_input() && config.source_of(point.station).is_none() {
            rows.add(points.error(point, "it is an input, and no source has its station"));
        }
    }
    for (id, site) in sites {
        let mut own = points.used().filter(|it| it.area == id).peekable();
        match own.peek().map(|_| site.names(&id)) {
            Some(Ok(names)) => (names.strays(own).into_iter())
                .for_each(|(point, cause)| rows.add(points.error(point, cause))),
            Some(Err(error)) => problems.push(format!("{error:#}")),
            None => {}
        }
    }
    problems.extend(rows.or(()).err().map(|it| it.to_string()));
}

/// Fails with every problem, or else says what was understood.
pub fn check(config: &Config) -> Result<String> {
    let Setup {
        points, problems, ..
    } = Setup::read(config)?;
    ensure!(problems.is_empty(), problems.join("\n"));
    let areas = BTreeSet::from_iter(points.used().map(|it| &it.area)).len();
    let inputs = points.used().filter(|it| it.signal.is_input()).count();
    let (outputs, unused) = (
        points.used().count() - inputs,
        points.all.len() - points.used().count(),
    );
    Ok(format!(
        "areas: {areas}, inputs: {inputs}, outputs: {outputs}, unused rows: {unused}"
    ))
}

/// Adds what the points file lacks, and says what it did.
pub fn draft(config: &Config, extras: &[Extra]) -> Result<String> {
    config.check()?;
    let (mut problems, file) = (Vec::new(), config.points.display());
    let sites = sites::find(config, &mut problems)?;
    ensure!(problems.is_empty(), problems.join("\n"));
    let (mut names, mut left_out) = (BTreeMap::new(), String::new());
    for (id, site) in sites {
        let is_pooled = matches!(site, Site::Pooled(_));
        match site.names(&id) {
            // It may have been stopped, and a later draft adds its rows.
            Err(error) if is_pooled => left_out += &format!("\nleft out: {error:#}"),
            own => drop(names.insert(id, own?)),
        }
    }
    ensure!(
        !names.is_empty() || left_out.is_empty(),
        "no area answers{left_out}"
    );
    let old = config
        .points
        .try_exists()?
        .then(|| read_points(config))
        .transpose()?;
    let (bytes, count) = points::draft(old.as_ref().map(|it| &it.0), &names, extras)?;
    if count == 0 {
        return Ok(format!("{file} lacks nothing{left_out}"));
    }
    let save = || {
        let path = config
            .points
            .canonicalize()
            .or_else(|_| std::path::absolute(&config.points))?;
        let disk = RealDisk::open(path.with_file_name(""))?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if let Some((_, old)) = &old {
            disk::replace(&disk, &format!("{name}.old"), old)?;
        }
        disk::replace(&disk, &name, &bytes)
    };
    save().with_context(|| format!("{file} can't be written"))?;
    Ok(format!("{file}: new addresses: {count}{left_out}"))
}
