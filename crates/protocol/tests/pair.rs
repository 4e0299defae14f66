//! Who may use the link between an area's two copies.

use bytes::Bytes;
use flexgate_protocol::pair::{LOCAL, Link, Listener};
use flexgate_protocol::pki::Authority;
use flexgate_protocol::{Credentials, Transport};

#[tokio::test]
async fn only_a_holder_of_the_same_certificate_is_answered() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let link = |identity: &str, folder| {
        let keys = top.path().join(folder);
        authority.issue(&identity.parse().unwrap(), &keys).unwrap();
        Link::new(&Credentials(keys)).unwrap()
    };
    let own = link("area:a", "own");
    let [inner, outer] =
        ["inner", "outer"].map(|it| format!("{LOCAL}{}/{it}", top.path().display()));
    let (listener, relay) = (
        Listener::bind(&inner).await.unwrap(),
        Listener::bind(&outer).await.unwrap(),
    );
    let calls = async {
        for length in [0, 1, 3 << 20] {
            let request = Bytes::from_iter((0..length).map(|it| (it % 251) as u8));
            assert!(own.call(&outer, "lane", request.clone()).await.unwrap() == request);
        }
        for other in [link("area:a", "replaced"), link("area:b", "neighbour")] {
            let refusal = other.call(&outer, "lane", Bytes::new()).await.unwrap_err();
            assert!(
                refusal.to_string().contains("different certificates"),
                "{refusal}"
            );
        }
    };
    tokio::select! {
        never = own.serve(&listener, std::future::ready) => match never {},
        never = relay.relay(|_| Some(inner.clone())) => match never {},
        () = calls => {}
    }
}
