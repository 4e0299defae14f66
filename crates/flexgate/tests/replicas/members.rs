//! Clients follow a cluster's members, and remember them.

use protocol::calls::{AddReplica, RemoveReplica};

use super::*;

impl Cluster {
    async fn add_replica(&mut self, admin: &Client) {
        let index = self.members.len();
        let id = index as u64 + 1;
        let address = self.ports[index].local_addr().unwrap().to_string();
        let order = AddReplica {
            id,
            address: address.clone(),
        };
        self.members.push(Member { id, address });
        self.start(index, 1);
        self.wait_for(index, |_| true).await;
        admin.change_members(order).await.unwrap();
    }

    /// Waits until a client of this identity would start with just these members.
    async fn until_remembered(&self, client: &Client, identity: &str, members: &[Member]) {
        let mut expected: Vec<_> = members.iter().map(|it| it.address.clone()).collect();
        expected.sort();
        let poll = async {
            while self.client_of(identity, &self.members[..1]).members() != expected {
                client.survey(LIMIT).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(LIMIT, poll).await.unwrap();
    }

    /// Copies the founder's state and its identity folder.
    fn copy_founder(&self, from: &str, to: &str) {
        for name in ["state-0", "replica:1"] {
            let [from, to] = [from, to].map(|it| self.folder.path().join(format!("{it}{name}")));
            fs::remove_dir_all(&to).ok();
            let copied = Command::new("cp").arg("-a").args([from, to]).status();
            assert!(copied.unwrap().success());
        }
    }
}

#[tokio::test]
async fn a_client_goes_on_after_every_listed_replica_is_replaced_and_after_its_own_restart() {
    let mut cluster = Cluster::formed().await;
    let (admin, viewer) = (cluster.client("admin:admin"), cluster.client("viewer:v"));
    for old in 0..3 {
        cluster.add_replica(&admin).await;
        let id = cluster.members[old].id;
        admin.change_members(RemoveReplica { id }).await.unwrap();
        cluster.running[old] = None;
        let present = &cluster.members[old + 1..];
        cluster.until_remembered(&viewer, "viewer:v", present).await;
    }
    viewer.overview().await.unwrap();
    let restarted = cluster.client_of("viewer:v", &cluster.members[..3]);
    restarted.overview().await.unwrap();
}

#[tokio::test]
async fn a_cluster_that_was_rolled_back_whole_serves_no_client_that_saw_it_grow() {
    let mut cluster = Cluster::formed_of(1).await;
    cluster.running[0] = None;
    cluster.copy_founder("", "snapshot-");
    cluster.start(0, 1);
    let admin = cluster.client("admin:admin");
    cluster.add_replica(&admin).await;
    cluster.add_replica(&admin).await;
    (cluster.until_remembered(&admin, "admin:admin", &cluster.members)).await;

    cluster.running = Default::default();
    cluster.copy_founder("snapshot-", "");
    cluster.members.truncate(1);
    cluster.start(0, 1);
    // It does serve: no replica can tell this from a power cut.
    cluster.client("viewer:new").overview().await.unwrap();
    for client in [admin, cluster.client("admin:admin")] {
        let client = client.giving_up_after(Duration::from_secs(2));
        assert!(client.close(1).await.unwrap_err().is_transient());
        let founder = &cluster.members[0].address;
        let refusal = client.call_at(founder, Ping {}).await.unwrap_err();
        assert!(refusal.to_string().contains("former cluster"), "{refusal}");
    }
}
