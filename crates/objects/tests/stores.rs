//! Real stores. Those on S3 need a server: run them under `.ci/with-s3`.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use flexgate_objects::{Config, Store};
use tempfile::TempDir;

fn open(text: &str) -> Result<Arc<dyn Store>, String> {
    let config: Config = toml::from_str(text).unwrap();
    config.open().map_err(|error| format!("{error:#}"))
}

fn folder(path: &Path) -> Arc<dyn Store> {
    open(&format!("folder = {path:?}")).unwrap()
}

async fn assert_keeps_objects(store: &dyn Store) {
    assert_eq!(store.get("a/none", None).await.unwrap(), None);
    store.put_checked("a/b", "first".into()).await.unwrap();
    store.put_checked("a/b", "second".into()).await.unwrap();
    assert_eq!(store.get("a/b", Some(1..4)).await.unwrap().unwrap(), "eco");
    let large = vec![7; 20 << 20].into();
    store.put_checked("a/large", large).await.unwrap();
}

#[tokio::test]
async fn a_folder_keeps_objects_but_is_never_created() {
    let top = TempDir::new().unwrap();
    let (path, store) = (
        top.path().join("volume"),
        folder(&top.path().join("volume")),
    );
    let refusal = store.put("a/b", "x".into()).await.unwrap_err();
    assert!(refusal.to_string() == "there is no such folder" && !path.exists());
    fs::create_dir(path).unwrap();
    assert_keeps_objects(&*store).await;
}

/// None of these configs is ever used for a call.
#[test]
fn a_bucket_is_refused_without_keys_of_its_own() {
    let top = TempDir::new().unwrap();
    let (file, bucket) = (
        top.path().join("keys"),
        "bucket = 'b'\nendpoint = 'http://127.0.0.1'",
    );
    let said = open(bucket).err().unwrap();
    assert_eq!(
        said,
        "bucket b: `credentials` must name a file with its keys"
    );
    let with = |text: &str| {
        fs::write(&file, text).unwrap();
        open(&format!("{bucket}\ncredentials = {file:?}")).err()
    };
    for (text, cause) in [
        ("", "no line `aws_access_key_id"),
        (
            "aws_access_key_id = a\naws_secret_access_key =",
            "no line `aws_secret",
        ),
        (
            "[a]\naws_access_key_id = a\n[b]\naws_access_key_id = b",
            "more than once",
        ),
    ] {
        assert!(with(text).unwrap().contains(cause), "{text}");
    }
    let from_windows = "\u{feff}AWS_ACCESS_KEY_ID=\"a\"\r\naws_secret_access_key = b/c=\r\n";
    assert_eq!(with(from_windows), None);
}

/// The headers of a write to a bucket with these settings.
async fn headers_of_a_write(settings: &str) -> String {
    let (top, server) = (
        TempDir::new().unwrap(),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let (file, address) = (top.path().join("keys"), server.local_addr().unwrap());
    fs::write(&file, "aws_access_key_id = a\naws_secret_access_key = b").unwrap();
    let config =
        format!("bucket = 'b'\nendpoint = 'http://{address}'\ncredentials = {file:?}\n{settings}");
    let heard = std::thread::spawn(move || {
        let mut socket = server.accept().unwrap().0;
        let lines = BufReader::new(&socket).lines().map(Result::unwrap);
        let headers = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        (socket.write_all(b"HTTP/1.1 200 OK\r\netag: 1\r\ncontent-length: 0\r\n\r\n")).unwrap();
        headers.join("\n")
    });
    open(&config).unwrap().put("a", "".into()).await.unwrap();
    heard.join().unwrap()
}

#[tokio::test]
async fn a_write_has_the_headers_that_a_buckets_rules_may_require() {
    let usual = headers_of_a_write("").await;
    assert!(usual.contains("\nx-amz-checksum-sha256: 47DEQpj8") && !usual.contains("encryption"));
    let other = headers_of_a_write("checksum = false\nencryption = 'aws:kms'\nkms_key = 'k'").await;
    assert!(
        other.contains("\nx-amz-server-side-encryption: aws:kms") && !other.contains("checksum")
    );
    assert!(other.contains("\nx-amz-server-side-encryption-aws-kms-key-id: k"));
}

#[tokio::test]
#[ignore = "needs an S3 server"]
async fn s3_keeps_objects_and_refuses_a_wrong_key() {
    let config = std::env::var("TEST_S3_STORE").unwrap();
    assert_keeps_objects(&*open(&format!("{config}\nprefix = 'objects'")).unwrap()).await;

    let (top, mut config) = (
        TempDir::new().unwrap(),
        toml::from_str::<Config>(&config).unwrap(),
    );
    let file = config.credentials.insert(top.path().join("keys"));
    fs::write(
        file,
        "aws_access_key_id = test\naws_secret_access_key = mistyped",
    )
    .unwrap();
    let said = config
        .open()
        .unwrap()
        .get("a/b", None)
        .await
        .unwrap_err()
        .to_string();
    assert!(said.contains("403") && !said.contains("mistyped"), "{said}");
}
