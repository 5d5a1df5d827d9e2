//! Every kind of request outlasts every kind of fault of its connection.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use futures::future::join_all;
use itertools::iproduct;

use super::*;

const TEST_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const LISTING: &str = "<ListBucketResult><Contents><Key>path/a</Key><Size>4</Size>\
    <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";

#[derive(Clone, Copy, Debug)]
enum Fault {
    Close,
    Silence,
    CloseWithinBody,
    SilenceWithinBody,
    /// After the time in which the library would repeat the request.
    LateServerError,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Read,
    ReadAbsent,
    List,
    Write,
    Create,
    Replace,
    Upload,
}

fn answer_request(stream: TcpStream, fault: Option<Fault>) -> io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    stream.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())])?;
    let (status, body) = match () {
        () if matches!(fault, Some(Fault::LateServerError)) => (500, ""),
        () if head.contains("list-type") => (200, LISTING),
        () if head.contains("absent") => (404, "<Error><Code>NoSuchKey</Code></Error>"),
        () if head.contains("range: bytes=0-3") => (206, "data"),
        () => (200, "data"),
    };
    let response = format!(
        "HTTP/1.1 {status} Status\r\ncontent-length: {}\r\ncontent-range: bytes 0-3/4\r\n\
         etag: 1\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT\r\nconnection: close\r\n\r\n",
        body.len()
    );
    match fault {
        None => stream.get_mut().write_all((response + body).as_bytes())?,
        Some(Fault::Close | Fault::Silence) => {}
        Some(Fault::CloseWithinBody | Fault::SilenceWithinBody) => {
            stream.get_mut().write_all(response.as_bytes())?;
        }
        Some(Fault::LateServerError) => {
            for byte in response.bytes() {
                thread::sleep(TEST_SILENCE_TIMEOUT * 5 / 4 / response.len() as u32);
                stream.get_mut().write_all(&[byte])?;
            }
        }
    }
    if matches!(fault, Some(Fault::Silence | Fault::SilenceWithinBody)) {
        stream.read_to_end(&mut Vec::new())?;
    }
    Ok(())
}

/// The first `fault_count` requests meet `fault`. Also returns the count of all requests.
fn start_bucket(fault: Fault, fault_count: usize) -> (Bucket, Arc<AtomicUsize>) {
    let (listener, request_count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_config(ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "Yes");
    let counter: Arc<AtomicUsize> = Arc::clone(&request_count);
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let fault = (counter.fetch_add(1, SeqCst) < fault_count).then_some(fault);
            thread::spawn(move || answer_request(stream, fault));
        }
    });
    (Bucket::build("s3://bucket/path", builder, TEST_SILENCE_TIMEOUT).unwrap(), request_count)
}

async fn run_operation(bucket: &Bucket, operation: Operation) -> Result<bool> {
    let replace = async |contents: Bytes, version| {
        Ok(bucket.replace_object("a", contents, version).await?.is_some())
    };
    match operation {
        Operation::Read => Ok(bucket.read_object("a").await?.is_some_and(|it| it.0 == "data")),
        Operation::ReadAbsent => Ok(bucket.read_object("absent").await?.is_none()),
        Operation::List => Ok(bucket.list_objects("", 10).await? == [("a".into(), 4)].into()),
        Operation::Write => bucket.write_object("a", "data".into()).await.map(|()| true),
        Operation::Create => replace("data".into(), None).await,
        Operation::Replace => replace("data".into(), Some(ObjectVersion(Some("0".into())))).await,
        // The buffers of the smallest streamed body can drain for 8 s more.
        Operation::Upload => replace(vec![0; (64 << 10) + 1].into(), None).await,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_is_repeated_after_one_fault() {
    use Fault::*;
    use Operation::*;
    let cases = iproduct!(
        [Read, ReadAbsent, List, Write, Create, Replace, Upload],
        [Close, Silence, CloseWithinBody, SilenceWithinBody, LateServerError]
    );
    let results = join_all(cases.map(async |(operation, fault)| {
        let (bucket, request_count) = start_bucket(fault, 1);
        let result = run_operation(&bucket, operation).await;
        (!matches!(result, Ok(true)) || request_count.load(SeqCst) < 2)
            .then_some((operation, fault, result))
    }));
    let failures = Vec::from_iter(results.await.into_iter().flatten());
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_bucket_gives_a_transient_failure_after_three_requests() {
    let (bucket, request_count) = start_bucket(Fault::Silence, usize::MAX);
    let error = run_operation(&bucket, Operation::Replace).await.unwrap_err();
    assert!(error.is::<TransientFailure>(), "{error:#}");
    assert_eq!(request_count.load(SeqCst), 1 + MAX_LATE_RETRY_COUNT);
}
