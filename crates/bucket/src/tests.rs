//! The real client against a folder, and against a scripted S3 on loopback.

use std::sync::Mutex;

use object_store::aws::AmazonS3Builder;
use tidelog_tiering::LISTING_LENGTH;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;

use super::*;

/// A store whose requests, which must have no bodies, are answered by their first lines with a status and a body.
async fn scripted(answer: impl Fn(&str) -> (u16, String) + Send + 'static) -> Arc<dyn Bucket> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut socket).lines();
            let first = lines.next_line().await.unwrap().unwrap();
            while lines.next_line().await.unwrap().is_some_and(|header| !header.is_empty()) {}
            let (status, body) = answer(&first);
            let headers = "Connection: close\r\nETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
            let response =
                format!("HTTP/1.1 {status} X\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
            socket.write_all(response.as_bytes()).await.unwrap();
        }
    });
    let settings =
        AmazonS3Builder::new().with_endpoint(endpoint).with_access_key_id("a").with_secret_access_key("b");
    open::open_with("s3://bucket/fleet", Arc::default(), User::Node, settings)
}

#[tokio::test]
async fn an_answer_may_take_any_time_while_it_keeps_coming() {
    let deadline = Duration::from_millis(80);
    let store = Store {
        objects: Err(String::new()),
        dir: None,
        lister: None,
        counters: Arc::default(),
        lacks_versions: false.into(),
        deadline,
        patience: Duration::MAX,
    };
    let after = |millis| async move {
        tokio::time::sleep(Duration::from_millis(millis)).await;
        Ok(Bytes::from_static(b"x"))
    };
    assert_eq!(store.receive("", 3, stream::iter([40, 40, 40]).then(after).boxed()).await.unwrap(), "xxx");
    assert!(store.receive("", 2, stream::iter([1, 600_000]).then(after).boxed()).await.is_err());
}

#[tokio::test]
async fn a_conflict_is_tried_again_and_only_an_existing_object_takes_a_name() {
    let conflicts = Arc::new(Mutex::new(0..4));
    let left = conflicts.clone();
    let busy = scripted(move |request| match request.starts_with("PUT") {
        true if left.lock().unwrap().next().is_some() => {
            (409, "<Code>ConditionalRequestConflict</Code>".into())
        }
        true => (200, String::new()),
        false => (404, String::new()),
    });
    assert_eq!(busy.await.create("name", Bytes::new()).await, Ok(()));
    assert!(conflicts.lock().unwrap().is_empty());
    for (found, outcome) in [("another's", Err(Error::Taken("name".into()))), ("", Ok(()))] {
        let taken =
            scripted(move |request| (if request.starts_with("PUT") { 412 } else { 200 }, found.into()));
        assert_eq!(taken.await.create("name", Bytes::new()).await, outcome);
    }
}

#[tokio::test]
async fn a_listing_goes_on_by_the_stores_own_token() {
    let bucket = scripted(|request| {
        let rows = if request.contains("continuation-token=opaque") {
            "<Contents><Key>fleet/data/a</Key><Size>7</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        } else {
            assert!(request.contains("prefix=fleet%2Fdata%2F") && request.contains("start-after=fleet%2Fdata%2Fb"));
            "<NextContinuationToken>opaque</NextContinuationToken>"
        };
        (200, format!("<ListBucketResult>{rows}</ListBucketResult>"))
    })
    .await;
    let first = bucket.list("data", Cursor::Near("data/b".into())).await.unwrap();
    let last = bucket.list("data", first.next.unwrap()).await.unwrap();
    assert_eq!((first.objects, last.objects, last.next), (vec![], vec![("data/a".into(), 7)], None));
}

#[tokio::test]
async fn a_folder_is_listed_whole_in_parts() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("data")).unwrap();
    (0..=LISTING_LENGTH).for_each(|n| std::fs::write(dir.path().join(format!("data/{n:04}")), "x").unwrap());
    let bucket = open(&format!("file://{}", dir.path().display()), Arc::default());
    let first = bucket.list("data", Cursor::Start).await.unwrap();
    let last = bucket.list("data", first.next.unwrap()).await.unwrap();
    assert_eq!(
        (first.objects.len(), last.objects, last.next),
        (LISTING_LENGTH, vec![("data/1000".into(), 1)], None)
    );
    assert_eq!((bucket.size("data/0007").await, bucket.size("data/7").await), (Ok(Some(1)), Ok(None)));
}

#[test]
fn an_object_of_twice_its_records_size_fits_in_s3s_parts() {
    assert_eq!(part_bytes(1 << 30), PART_BYTES as u64);
    for gib in [79u64, 157, 1000, 5000] {
        assert!((gib << 31).div_ceil(part_bytes(gib << 30)) <= 10_000, "{gib} GiB");
    }
}

#[tokio::test]
async fn other_users_cannot_read_a_store_in_a_folder_unless_they_may_write_there() {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    for (before, after) in [(0o755, 0o750), (0o775, 0o770), (0o777, 0o777)] {
        let dir = tempfile::tempdir().unwrap();
        let folders = ["data", "catalogue"].map(|it| dir.path().join(it));
        for folder in &folders {
            fs::create_dir(folder).unwrap();
            fs::set_permissions(folder, Permissions::from_mode(before)).unwrap();
        }
        let bucket = open(&format!("file://{}", dir.path().display()), Arc::default());
        bucket.upload("data/1", 1, &mut [Ok(Bytes::from("a"))].into_iter()).await.unwrap();
        bucket.create("catalogue/1", "b".into()).await.unwrap();
        assert_eq!(folders.map(|it| it.metadata().unwrap().permissions().mode() & 0o777), [after; 2]);
    }
}

#[tokio::test]
async fn a_large_folder_is_read_only_a_few_times_for_one_listing() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("data")).unwrap();
    (0..6000).for_each(|n| std::fs::write(dir.path().join(format!("data/{n:04}")), "").unwrap());
    let (mut lengths, mut cursor) = (Vec::new(), Some(Cursor::Start));
    while let Some(from) = cursor {
        let part = folder::list(dir.path(), "data", from).await.unwrap();
        lengths.push(part.objects.len());
        cursor = part.next;
    }
    assert_eq!(lengths, [1500; 4]);
}

#[test]
fn a_folder_that_root_makes_in_the_nodes_store_stays_open_to_them() {
    let rights = |user, group, mode| folder::Rights { user, group, mode };
    let (roots, nodes) = (rights(0, 0, 0o755), rights(7, 7, 0o755));
    for top in [nodes, rights(0, 7, 0o775)] {
        assert!(nodes.may_be_closed_within(top) && !roots.may_be_closed_within(top));
    }
    assert!(roots.may_be_closed_within(roots) && !roots.may_be_closed_within(rights(0, 0, 0o1777)));
}
