use std::fs;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    IsCa, KeyIdMethod, KeyPair, RevokedCertParams,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

type Holder = CertifiedIssuer<'static, KeyPair>;

const LONG: Duration = Duration::from_hours(24 * 365);
const SHORT: Duration = Duration::from_secs(5);

/// Its serial number is its name. All but a `peer` are authorities.
fn certify(name: &str, life: Duration, by: Option<&Holder>) -> Holder {
    let mut params = CertificateParams::new([name.into()]).unwrap();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(name.as_bytes().to_vec().into());
    params.not_after = (SystemTime::now() + life).into();
    if name != "peer" {
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    }
    let key = KeyPair::generate().unwrap();
    match by {
        Some(by) => Holder::signed_by(params, key, by).unwrap(),
        None => Holder::self_signed(params, key).unwrap(),
    }
}

fn revoke(name: &str, by: &Holder) -> String {
    let list = CertificateRevocationListParams {
        this_update: SystemTime::now().into(),
        next_update: (SystemTime::now() + LONG).into(),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: vec![RevokedCertParams {
            serial_number: name.as_bytes().to_vec().into(),
            revocation_time: SystemTime::now().into(),
            reason_code: None,
            invalidity_date: None,
        }],
        key_identifier_method: KeyIdMethod::Sha256,
    };
    list.signed_by(by).unwrap().pem().unwrap()
}

/// A new peer under `by`. It sends only its own certificate.
fn end(by: &Holder, life: Duration, authority: &str) -> Handshake {
    let (own, folder) = (
        certify("peer", life, Some(by)),
        tempfile::tempdir().unwrap(),
    );
    let save = |name, text: &str| {
        let file = folder.path().join(name);
        fs::write(&file, text).unwrap();
        file
    };
    let tls = Tls {
        certificate: save("certificate", &own.pem()),
        key: save("key", &own.key().serialize_pem()),
        authority: save("authority", authority),
    };
    tls.load().unwrap()
}

/// How the gateway judges the other end, as a master and as a source.
async fn meet(gateway: &Handshake, other: &Handshake) -> [Result<Peer>; 2] {
    let link = async |server: &Handshake, client: &Handshake| {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (mut server, mut client) =
            tokio::join!(server.accept(near), client.connect("peer", far));
        // The tickets for resuming the session come before this byte.
        if let (Ok(server), Ok(client)) = (&mut server, &mut client) {
            server.0.write_all(&[0]).await.unwrap();
            client.0.read_u8().await.unwrap();
        }
        (server.map(|it| it.1), client.map(|it| it.1))
    };
    [link(gateway, other).await.0, link(other, gateway).await.1]
}

#[tokio::test]
async fn a_peer_is_cut_off_at_its_certificates_end_and_resumes_no_session() {
    let root = certify("root", LONG, None);
    let brief = certify("brief", SHORT, Some(&root));
    let trusted = root.pem() + &brief.pem();
    let expire = async |other: Handshake| {
        let gateway = end(&root, LONG, &trusted);
        for peer in meet(&gateway, &other).await {
            let lapse = tokio::time::timeout(12 * SHORT, peer.unwrap().lapse());
            lapse.await.expect("the connection outlasts it");
        }
        let again = meet(&gateway, &other).await;
        assert!(again.iter().all(Result::is_err));
    };
    let gateway = end(&root, LONG, &trusted);
    let [lasting, _] = meet(&gateway, &end(&root, LONG, &trusted)).await;
    let others = [end(&root, SHORT, &trusted), end(&brief, LONG, &trusted)];
    let [own, under_brief] = others.map(expire);
    tokio::select! {
        biased;
        cause = lasting.unwrap().lapse() => panic!("{cause:#}"),
        _ = async { tokio::join!(own, under_brief) } => {}
    }
}

#[tokio::test]
async fn nothing_under_a_revoked_authority_is_trusted_though_that_stays_in_the_file() {
    let root = certify("root", LONG, None);
    let [stolen, sound] = ["stolen", "sound"].map(|it| certify(it, LONG, Some(&root)));
    let below = certify("below", LONG, Some(&stolen));
    let all = String::from_iter([&root, &stolen, &sound, &below].map(|it| it.pem()));
    let gateway = end(&root, LONG, &(revoke("stolen", &root) + &all));
    for (by, is_trusted) in [(root, true), (sound, true), (stolen, false), (below, false)] {
        let met = meet(&gateway, &end(&by, LONG, &all)).await;
        assert_eq!(met.map(|it| it.is_ok()), [is_trusted; 2]);
    }
}
