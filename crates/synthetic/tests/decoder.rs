//! Fuzzes the summary decoder with the same damage as the file readers get.

use flexgate_synthetic::summaries::stand_in;
use grid::testing::mutations;
use summary::Summary;

#[test]
fn a_damaged_summary_is_refused_or_reads_back_the_same() {
    let original = stand_in("a001", 20.0, "2027-06-01T10:00:00Z".parse().unwrap(), 2, 1).encode();
    let decoded = mutations(original).filter_map(|bytes| Summary::decode(&bytes).ok());
    let check =
        |summary: &Summary| assert_eq!(&Summary::decode(&summary.encode()).unwrap(), summary);
    assert!(decoded.inspect(check).count() > 0);
}
