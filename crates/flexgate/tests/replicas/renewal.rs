//! Certificates that replicas renew, and what revokes those.

use protocol::calls::{Call, Message, Renew};
use protocol::pki::{self, Successor};
use protocol::{Caller, Error, Grpc, Transport};

use super::*;

const LIFE: Duration = Duration::from_secs(40);

impl Cluster {
    /// Returns once it is due for renewal.
    async fn short_lived(&self, identity: &str) -> Credentials {
        self.half_spent(identity, LIFE).await
    }

    async fn half_spent(&self, identity: &str, life: Duration) -> Credentials {
        let (keys, identity) = (
            Credentials(self.folder.path().join(identity)),
            identity.parse().unwrap(),
        );
        let request = pki::request(&keys, &identity).unwrap();
        let signed = self.authority.sign(&request, &identity, life).unwrap();
        pki::accept(&keys, &signed).unwrap();
        tokio::time::sleep(life / 2).await;
        keys
    }

    fn client_with(&self, keys: &Credentials) -> Client {
        let connection = Connection {
            replicas: self.members.iter().map(|it| it.address.clone()).collect(),
            identity: keys.clone(),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        Client::connect(&connection).unwrap().giving_up_after(LIMIT)
    }

    /// Any use of a client renews its certificate.
    async fn renewed(&self, keys: &Credentials) -> Caller {
        let client = self.client_with(keys);
        while keys.holder().unwrap().renewal.is_none() {
            client.overview().await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        keys.holder().unwrap()
    }

    async fn is_denied(&self, keys: &Credentials) -> bool {
        match self.client_with(keys).overview().await {
            Err(Error::Denied(_)) => true,
            answer => answer.map(|_| false).unwrap(),
        }
    }
}

fn private_key(keys: &Credentials) -> String {
    let text = fs::read_to_string(keys.identity()).unwrap();
    text.split("-----END").next().unwrap().into()
}

#[tokio::test]
async fn a_certificate_outlasts_its_end_with_a_replica_down_but_not_its_revocation() {
    let mut cluster = Cluster::formed().await;
    let keys = cluster.short_lived("scheduler:s").await;
    let (first, first_key) = (keys.holder().unwrap(), private_key(&keys));
    cluster.running[0] = None;
    let renewed = cluster.renewed(&keys).await;
    assert_ne!(private_key(&keys), first_key);
    assert_eq!((&renewed.serial, renewed.life()), (&first.serial, LIFE));

    let request = Successor::new(&keys).unwrap().request;
    let early = cluster.client_with(&keys).call(Renew { request }).await;
    assert!(early.unwrap_err().to_string().contains("not due"));
    while Timestamp::now() < first.expires + Duration::from_secs(1) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!cluster.is_denied(&keys).await);

    let revoke = cluster.authority.revocation(&first, "stolen".into());
    cluster
        .client("admin:admin")
        .call(revoke.unwrap())
        .await
        .unwrap();
    assert!(cluster.is_denied(&keys).await);
}

#[tokio::test]
async fn a_revoked_replicas_renewals_stand_but_not_what_a_thief_signs_with_its_key() {
    let mut cluster = Cluster::formed().await;
    let keys = cluster.short_lived("viewer:v").await;
    let first = keys.holder().unwrap();
    let signer = cluster.renewed(&keys).await.renewal.unwrap().signer;

    let stolen = Credentials(cluster.folder.path().join(signer.identity.to_string()));
    let forged = Credentials(cluster.folder.path().join("thief"));
    cluster.authority.issue(&first.identity, &forged.0).unwrap();
    let (held, successor) = (forged.holder().unwrap(), Successor::new(&forged).unwrap());
    let (answer, _) = pki::renew(&stolen, &held, &successor.request, held.expires).unwrap();
    successor.install(&answer).unwrap();
    assert!(cluster.is_denied(&forged).await);

    assert_eq!(cluster.revoke(&signer.identity.to_string()), "");
    for _ in 0..2 {
        assert!(cluster.is_denied(&forged).await);
        assert!(!cluster.is_denied(&keys).await);
        (0..3).for_each(|index| cluster.start(index, 1));
    }
}

#[tokio::test]
async fn an_operator_with_no_area_renews_and_is_denied_only_for_having_none() {
    let cluster = Cluster::formed().await;
    let keys = cluster.short_lived("operator:seller").await;
    let (client, until) = (cluster.client_with(&keys), keys.holder().unwrap().expires);
    while keys.holder().unwrap().renewal.is_none() {
        assert!(Timestamp::now() < until, "it was never renewed");
        client.overview().await.unwrap_err();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let denial = client.overview().await.unwrap_err().to_string();
    assert!(denial.contains("not enrolled"), "{denial}");
}

#[tokio::test]
async fn a_renewal_shuts_out_a_copy_of_the_old_key_though_its_holder_makes_no_further_call() {
    let cluster = Cluster::formed().await;
    let keys = cluster.short_lived("viewer:v").await;
    let copy = Credentials(cluster.folder.path().join("copy"));
    std::fs::create_dir(&copy.0).unwrap();
    std::fs::copy(keys.identity(), copy.identity()).unwrap();
    std::fs::copy(keys.authority(), copy.authority()).unwrap();
    let holder = cluster.client_with(&keys);
    // A ping sets the renewal off, and is no use of it.
    while keys.holder().unwrap().renewal.is_none() {
        holder.call(Ping {}).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    // It never installs a renewal, so only the holder's can start a line.
    let thief = Grpc::new(&copy, LIMIT).unwrap();
    let request = Successor::new(&copy).unwrap().request;
    let (address, request) = (&cluster.members[0].address, Renew { request }.encode());
    loop {
        match thief.call(address, Renew::METHOD, request.clone()).await {
            Err(error) if error.rule() == Some(ledger::Rule::Overtaken) => break,
            _ => assert!(Timestamp::now() < copy.holder().unwrap().expires),
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}
