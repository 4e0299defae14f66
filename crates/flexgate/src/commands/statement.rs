//! `flexgate statement`.

use std::fs::{self, File};
use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use statement::Times;

use super::cluster::Cluster;
use super::one_line;

const FILES: [&str; 2] = ["statement.csv", "totals.csv"];

#[derive(clap::Args)]
pub struct Args {
    /// The first day or time, such as 2027-03-01 or 2027-03-01T06:00
    #[arg(long, value_name = "TIME")]
    from: String,
    /// The first day or time to leave out
    #[arg(long, value_name = "TIME")]
    until: String,
    /// The time zone of those, and of the times that it writes, such as Europe/Berlin
    #[arg(long, default_value = "UTC")]
    zone: String,
    /// Only this area [default: all that the certificate may read]
    #[arg(long)]
    area: Option<String>,
    /// The folder for statement.csv and totals.csv
    #[arg(long, value_name = "FOLDER", default_value = "statement")]
    out: PathBuf,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    let times = Times::parse(&args.from, &args.until, &args.zone)?;
    let paths = FILES.map(|name| args.out.join(name));
    for path in &paths {
        let taken = path.display();
        ensure!(!path.exists(), "{taken} exists: give another --out");
    }
    let cannot = || format!("can't write in {}", args.out.display());
    fs::create_dir_all(&args.out).with_context(cannot)?;
    // A statement that was cut short must never look like a whole one.
    let draft = tempfile::tempdir_in(&args.out).with_context(cannot)?;
    let [lines, sums] = FILES.map(|name| File::create(draft.path().join(name)));
    let area = args.area.as_deref();
    let fetch = async |client| statement::write(&client, &times, area, lines?).await;
    let (totals, covered) = args.cluster.run(fetch)?;
    let [from, until] = [covered.start, covered.end].map(|it| times.show(it));
    ensure!(
        !covered.is_empty(),
        "no period in that span has accounts. The nearest that they come is {from}"
    );
    let rows = totals.rows();
    ensure!(
        rows.len() > 1,
        "no such area that this certificate may read took part from {from} until {until}"
    );
    totals.write(sums?)?;
    for (name, path) in FILES.iter().zip(&paths) {
        fs::rename(draft.path().join(name), path).with_context(cannot)?;
    }

    println!("From {from} until {until}, in {}", args.out.display());
    if let Some(remark) = times.remark(&covered) {
        println!("{remark}");
    }
    for (operator, _, total) in rows.into_iter().filter(|it| it.1.is_empty()) {
        let name = if operator.is_empty() {
            "In all"
        } else {
            operator
        };
        let ([p, q], name) = (total.payments(), one_line(name));
        println!(
            "  {name}: {p:.2} for P and {q:.2} for Q. Of {} lines, {} passed and {} have no reading",
            total.periods, total.passed, total.missing
        );
    }
    Ok(())
}
