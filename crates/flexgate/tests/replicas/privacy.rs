//! Backups are kept from the machine's other users.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::*;

/// The rights that anyone but the owner has to anything in it.
fn shared_rights(path: &Path) -> u32 {
    let inside = fs::read_dir(path).into_iter().flatten();
    let own = path.metadata().unwrap().permissions().mode() & 0o077;
    inside.fold(own, |all, it| all | shared_rights(&it.unwrap().path()))
}

#[tokio::test]
async fn backups_are_private_whatever_the_umask() {
    let cluster = Cluster::formed().await;
    cluster.save_summaries(1).await;
    let folder = cluster.folder.path();
    let run = |words: &str| {
        let done = Command::new("sh")
            .args(["-c", &format!("umask 022; \"$0\" {words}")])
            .arg(env!("CARGO_BIN_EXE_flexgate"))
            .current_dir(folder)
            .output()
            .unwrap();
        assert!(done.status.success(), "{done:?}");
    };
    run("admin back-up state-0 backup");
    run("admin restore backup restored");
    for name in ["backup", "restored"] {
        assert_eq!(shared_rights(&folder.join(name)), 0, "{name}");
    }
    let earlier = folder.join("earlier");
    fs::create_dir(&earlier).unwrap();
    fs::set_permissions(&earlier, fs::Permissions::from_mode(0o755)).unwrap();
    run("admin back-up state-0 earlier");
    assert_eq!(shared_rights(&earlier), 0o050);
}
