//! Lines, impedances and switches.

use std::f64::consts::TAU;

use super::controllers::inside;
use super::json::Row;
use super::{Reader, Step};
use crate::circuit::Link;
use crate::{Branch, Complex, Result};

/// A closed switch with an impedance has twice as much resistance as reactance.
const SWITCH_DIRECTION: Complex = Complex::new(2.0, 1.0);

/// A table of branches: the `et` of its switches, and the columns of each of its links' buses.
pub(super) struct Shape(&'static str, &'static [[&'static str; 2]]);

pub(super) const LINE: Shape = Shape("l", &[["from_bus", "to_bus"]]);
pub(super) const TRAFO: Shape = Shape("t", &[["hv_bus", "lv_bus"]]);
pub(super) const TRAFO3W: Shape = Shape("t3", &[["hv_bus"; 2], ["mv_bus"; 2], ["lv_bus"; 2]]);
pub(super) const IMPEDANCE: Shape = Shape("", LINE.1);

/// What multiplies an element's rated current to give its limit.
pub(super) fn rating_factor(row: Row) -> Result<f64> {
    let loading = row.positive_or("max_loading_percent", 100.0)? / 100.0;
    Ok(loading * row.positive_or("df", 1.0)? * row.positive_or("parallel", 1.0)?)
}

fn plain(row: Row, [from, to]: [usize; 2], impedance: Complex) -> Branch {
    Branch {
        name: row.name(),
        from,
        to,
        impedance,
        tap: Complex::ONE,
        shunts: [Complex::ZERO; 2],
        limits: [f64::INFINITY; 2],
    }
}

impl Reader {
    /// Reads a row's links. Those that can't be read keep their row numbers, and are refused only
    /// if they turn out to be connected.
    pub(super) fn links(&mut self, row: Row, Shape(et, links): &Shape, read: Step) -> Result<()> {
        let before = self.circuit.links.len();
        let Err(fault) = read(self, row) else {
            return Ok(());
        };
        self.circuit.links.truncate(before);
        let in_service = row.flag("in_service")?;
        for columns in *links {
            let ends = match columns.map(|column| self.node(row, column)) {
                [Ok(from), Ok(to)] => [from, to],
                _ if in_service || self.circuit.nodes.is_empty() => return Err(fault),
                _ => [self.circuit.interface; 2],
            };
            let closed = [in_service && ends[0] != ends[1], in_service];
            let link = self.add_link(et, row, plain(row, ends, Complex::ONE), closed)?;
            link.fault = Some(fault.clone());
        }
        Ok(())
    }

    /// Adds a branch, at whose ends a switch of the kind `et` may stand.
    pub(super) fn add_link(
        &mut self,
        et: &'static str,
        row: Row,
        branch: Branch,
        closed: [bool; 2],
    ) -> Result<&mut Link> {
        for (end, node) in [branch.from, branch.to].into_iter().enumerate() {
            self.ends
                .insert((et, row.index()?, node), (self.circuit.links.len(), end));
        }
        self.circuit.links.push(Link::new(branch, closed));
        Ok(self.circuit.links.last_mut().expect("one was just added"))
    }

    fn both_ends(&self, row: Row) -> Result<[usize; 2]> {
        Ok([self.node(row, "from_bus")?, self.node(row, "to_bus")?])
    }

    fn base_ohms(&self, node: usize) -> f64 {
        self.kilovolts[node].powi(2) / self.circuit.base_mva
    }

    fn per_unit_current(&self, kiloamperes: f64, node: usize) -> f64 {
        kiloamperes * 3_f64.sqrt() * self.kilovolts[node] / self.circuit.base_mva
    }

    pub(super) fn line(&mut self, row: Row) -> Result<()> {
        let ends = self.both_ends(row)?;
        let (length, parallel) = (row.number("length_km")?, row.positive("parallel")?);
        if length < 0.0 {
            return row.bad_cell("length_km", "0 or more");
        }
        let ohms = Complex::new(row.number("r_ohm_per_km")?, row.number("x_ohm_per_km")?);
        let siemens = Complex::new(
            row.number_or("g_us_per_km", 0.0)? * 1e-6,
            TAU * self.hertz * row.number("c_nf_per_km")? * 1e-9,
        );
        let base_ohms = self.base_ohms(ends[0]);
        let of_type = inside(&self.line_types[row.text("std_type")]["max_i_ka"]).as_f64();
        let of_type = of_type.filter(|&it| it > 0.0).unwrap_or(f64::INFINITY);
        let kiloamperes = row.positive_or("max_i_ka", of_type)? * rating_factor(row)?;
        let branch = Branch {
            shunts: [siemens * length * parallel * base_ohms / 2.0; 2],
            limits: ends.map(|node| self.per_unit_current(kiloamperes, node)),
            ..plain(row, ends, ohms * length / parallel / base_ohms)
        };
        // A line to a bus that is out of service still charges from its other end.
        let in_service = row.flag("in_service")?;
        let closed = ends.map(|node| in_service && self.circuit.nodes[node].in_service);
        self.add_link("l", row, branch, closed)?.charges_alone = true;
        Ok(())
    }

    pub(super) fn impedance(&mut self, row: Row) -> Result<()> {
        let pair = |re, im| {
            Ok::<_, crate::Error>(Complex::new(
                row.number_or(re, 0.0)?,
                row.number_or(im, 0.0)?,
            ))
        };
        let (impedance, in_service) = (pair("rft_pu", "xft_pu")?, row.flag("in_service")?);
        if impedance != pair("rtf_pu", "xtf_pu")? {
            return row.refuse("an impedance that differs with direction isn't modelled");
        }
        let size = row.positive("sn_mva")? / self.circuit.base_mva;
        let shunts = [
            pair("gf_pu", "bf_pu")? * size,
            pair("gt_pu", "bt_pu")? * size,
        ];
        let mut branch = Branch {
            shunts,
            ..plain(row, self.both_ends(row)?, impedance / size)
        };
        // pandapower's optimal power flow takes sn_mva as its rating.
        if self.circuit.meaning.stated_limits {
            branch.limits = [size; 2];
        }
        self.circuit.links.push(Link::new(branch, [in_service; 2]));
        Ok(())
    }

    pub(super) fn switch(&mut self, row: Row) -> Result<()> {
        let (node, closed) = (self.node(row, "bus")?, row.flag("closed")?);
        let trips_at = *self.protected.get(&row.index()?).unwrap_or(&f64::INFINITY);
        let kiloamperes = row.positive_or("in_ka", f64::INFINITY)?.min(trips_at);
        if row.text("et") == "b" {
            let ends = [node, self.node(row, "element")?];
            let ohms = row.optional("z_ohm")?.unwrap_or(0.0).max(0.0);
            let impedance =
                SWITCH_DIRECTION / SWITCH_DIRECTION.norm() * ohms / self.base_ohms(node);
            let limits = ends.map(|node| self.per_unit_current(kiloamperes, node));
            let branch = Branch {
                limits,
                ..plain(row, ends, impedance)
            };
            self.circuit.links.push(Link::new(branch, [closed; 2]));
            return Ok(());
        }
        let Some(et) = ["l", "t", "t3"]
            .into_iter()
            .find(|&et| et == row.text("et"))
        else {
            return row.bad_cell("et", "b, l, t or t3");
        };
        let Some(&(link, end)) = self.ends.get(&(et, row.reference("element")?, node)) else {
            // A closed switch that belongs to nothing changes nothing.
            return if closed {
                Ok(())
            } else {
                row.bad_cell("element", "a valid branch that ends at its bus")
            };
        };
        let limit = self.per_unit_current(kiloamperes, node);
        let link = &mut self.circuit.links[link];
        link.closed[end] &= closed;
        link.branch.limits[end] = link.branch.limits[end].min(limit);
        Ok(())
    }
}
