use std::fs;
use std::os::unix::fs::PermissionsExt;

use flexgate_documents::api;

use crate::rig::wait;

#[test]
fn a_damaged_token_is_replaced_by_one_that_only_its_owner_reads() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join(api::TOKEN_FILE);
    for damaged in [[0; 33], [0xb0; 33]] {
        fs::write(&file, damaged).unwrap();
        let token = api::token(folder.path()).unwrap();
        assert!(u128::from_str_radix(&token, 16).is_ok());
        assert_eq!(api::token(folder.path()).unwrap(), token);
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_is_removed_comes_back() {
    let folder = tempfile::tempdir().unwrap();
    api::keep_token(folder.path(), "secret");
    wait(5.0).await;
    assert_eq!(api::token(folder.path()).unwrap(), "secret");
}
