//! Requests to an S3 store that answers poorly.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use super::*;

const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

/// `serve` gets each request's number, and its connection once all of it has been read.
fn storage(serve: fn(usize, TcpStream), more: &[(&str, &str)]) -> Storage {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", server.local_addr().unwrap());
    thread::spawn(move || {
        for (number, client) in server.incoming().map(io::Result::unwrap).enumerate() {
            let mut reader = BufReader::new(&client);
            let head =
                (&mut reader).lines().map(io::Result::unwrap).take_while(|it| !it.is_empty());
            let length =
                head.filter_map(|it| it.strip_prefix("content-length: ")?.parse::<u64>().ok());
            let length = length.sum();
            io::copy(&mut reader.take(length), &mut io::sink()).unwrap();
            thread::spawn(move || serve(number, client));
        }
    });
    let variables = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "x"),
        ("AWS_SECRET_ACCESS_KEY", "x"),
    ];
    let variables = variables.iter().chain(more).map(|&(name, value)| (name.into(), value.into()));
    Storage::connect("s3://bucket", &variables.collect()).unwrap()
}

/// The connection ends `cut` bytes before the body does.
fn answer(mut client: TcpStream, status: u16, body: &str, cut: usize) {
    let head = format!("Connection: close\r\nETag: 1\r\nContent-Length: {}", body.len());
    _ = write!(client, "HTTP/1.1 {status} -\r\n{head}\r\n\r\n{}", &body[..body.len() - cut]);
}

#[test]
fn a_read_outlasts_a_store_that_asks_it_to_slow_down() {
    let serve = |number, client| answer(client, if number < 7 { 503 } else { 200 }, "mail", 0);
    assert_eq!(storage(serve, &[]).get("inbox").unwrap(), "mail");
}

#[test]
fn a_request_whose_answer_is_cut_short_is_repeated() {
    let list =
        |number, client| answer(client, 200, "<ListBucketResult/>", usize::from(number == 0));
    assert!(storage(list, &[]).list("data").unwrap().is_empty());
    let lack = |number, client| answer(client, 404, NO_SUCH_KEY, usize::from(number == 0));
    assert!(matches!(storage(lack, &[]).get("inbox"), Err(Error::Missing(_))));
}

#[test]
fn a_listing_has_no_markers_of_folders_nor_other_programs_files() {
    const OBJECT: &str = "manifests/volume/20270131T140000.000Z-00000000000000ff";
    let serve = |_, client| {
        let keys = ["manifests/", "manifests/.DS_Store", "manifests/volume/", OBJECT];
        let rest = "<Size>0</Size><LastModified>2027-01-31T14:00:00Z</LastModified>";
        let rows = keys.map(|key| format!("<Contents><Key>{key}</Key>{rest}</Contents>"));
        answer(client, 200, &format!("<ListBucketResult>{}</ListBucketResult>", rows.concat()), 0);
    };
    let listed = storage(serve, &[]).list("manifests").unwrap();
    assert_eq!(listed.iter().map(|it| &it.name).collect::<Vec<_>>(), [OBJECT]);
}

#[test]
fn a_conditional_write_and_a_deletion_are_repeated_after_a_timeout() {
    let serve = |number, mut client: TcpStream| match number {
        0 => _ = client.read(&mut [0]),
        _ => answer(client, 200, "<DeleteResult><Deleted><Key>a</Key></Deleted></DeleteResult>", 0),
    };
    let storage = || storage(serve, &[("AWS_TIMEOUT", "1s")]);
    assert!(storage().put_if("a", None, Vec::new()).unwrap());
    storage().delete("a").unwrap();
}

#[test]
fn an_upload_that_runs_out_of_time_gets_more() {
    let serve = |_, client| {
        thread::sleep(Duration::from_secs(2));
        answer(client, 200, "", 0);
    };
    let storage = storage(serve, &[]);
    storage.upload_seconds.store(1, Relaxed);
    storage.put("pack", vec![0; LARGE_UPLOAD]).unwrap();
    assert!(storage.upload_seconds.load(Relaxed) >= 8);
}

#[test]
fn only_the_store_can_say_that_an_object_is_missing() {
    let proxy = storage(|_, client| answer(client, 404, "page not found", 0), &[]);
    for outcome in [proxy.get("a").map(drop), proxy.exists("a").map(drop), proxy.delete("a")] {
        assert!(matches!(outcome, Err(Error::Storage { .. })), "{outcome:?}");
    }
    let once = |number, client| answer(client, if number == 0 { 404 } else { 200 }, "", 0);
    assert!(storage(once, &[]).exists("a").unwrap());
    let store = storage(|_, client| answer(client, 404, NO_SUCH_KEY, 0), &[]);
    assert!(!store.exists("a").unwrap());
}
