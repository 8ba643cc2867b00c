//! Which of S3's failures mean "try again".
//!
//! `object_store` does the waiting and the repeating, but goes by an answer's status, and repeats only some requests after a
//! broken connection. This layer beneath it also reads the error's code, as AWS's SDKs do. Every request here is safe to
//! repeat: a conditional write may then find its own object, which its caller knows by its bytes.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use reqwest::{Method, StatusCode};

use crate::{between, deadline_for};

/// These can come with a status of 400 or 409, or with 200 for one name among many that are deleted.
const PASSING_CODES: [&str; 10] = [
    "ConditionalRequestConflict",
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "RequestLimitExceeded",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
];
/// An address that takes connections may hang up so often before its first answer, and still be the store's.
const FIRST_HANG_UPS: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Who uses a store, which decides how long a request is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum User {
    /// Its jobs begin again by themselves, and it must report a failing store.
    Node,
    /// A failure would end it, and waste its work.
    Command,
    /// It times each request itself, and tells of the wait.
    Export,
}

impl User {
    /// A request is signed once, and S3 takes a signature for 15 minutes.
    pub(crate) fn patience(self) -> Duration {
        match self {
            Self::Node => Duration::from_secs(20),
            Self::Command | Self::Export => Duration::from_mins(10),
        }
    }

    pub(crate) fn retries(self) -> RetryConfig {
        let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
        RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: self.patience() }
    }
}

/// The last failure for which a request was repeated.
#[derive(Clone, Debug, Default)]
pub struct Setback(Arc<Mutex<Option<String>>>);

impl Setback {
    /// What it was, if there has been one since the last call.
    pub fn take(&self) -> Option<String> {
        self.replace(None)
    }

    fn replace(&self, why: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.0.lock().expect("nothing panics under it"), why)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Retrying {
    pub user: User,
    pub setback: Setback,
}

impl HttpConnector for Retrying {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Service {
            client,
            rules: self.clone(),
            has_answered: AtomicBool::new(false),
            hang_ups: AtomicU32::new(0),
        }))
    }
}

#[derive(Debug)]
struct Service {
    client: HttpClient,
    rules: Retrying,
    /// An address that has never answered is probably wrong, so that is reported at once.
    has_answered: AtomicBool,
    hang_ups: AtomicU32,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Retrying { user, setback } = &self.rules;
        let deadline = match user {
            User::Node | User::Command => deadline_for(request.body().content_length() as u64),
            User::Export => Duration::MAX,
        };
        let (error, may_pass) = match tokio::time::timeout(deadline, self.exchange(request)).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => {
                let may_pass = error.kind() != HttpErrorKind::InvalidRequest;
                (error, may_pass)
            }
            Err(_) => {
                let silence = std::io::Error::other(crate::silence(deadline));
                (HttpError::new(HttpErrorKind::Timeout, silence), *user == User::Command)
            }
        };
        let has_hung_up = matches!(error.kind(), HttpErrorKind::Request | HttpErrorKind::Interrupted);
        let may_be_the_store = self.has_answered.load(Ordering::Relaxed)
            || has_hung_up && self.hang_ups.fetch_add(1, Ordering::Relaxed) < FIRST_HANG_UPS;
        // The first kind is always repeated, and the second never.
        if may_pass && may_be_the_store {
            setback.replace(Some(format!("cannot be reached ({})", crate::root_of(&error))));
            Err(HttpError::new(HttpErrorKind::Request, error))
        } else {
            Err(HttpError::new(HttpErrorKind::Unknown, error))
        }
    }
}

impl Service {
    /// Any answer but an object's own bytes is read whole, so that one which is cut short is repeated too.
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_download = request.method() == Method::GET && request.uri().query().is_none();
        let is_conditional = request.headers().contains_key(reqwest::header::IF_NONE_MATCH);
        let answer = self.client.execute(request).await?;
        self.has_answered.store(true, Ordering::Relaxed);
        if is_download && answer.status().is_success() {
            return Ok(answer);
        }
        let (mut head, body) = answer.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        let code = between(&text, "<Code>", "</Code>");
        // The library takes any 409 for "exists", which only a conditional write can be told. A HEAD's has no code.
        let is_conflict = head.status == StatusCode::CONFLICT && !is_conditional;
        if is_conflict || code.is_some_and(|it| PASSING_CODES.contains(&it)) {
            head.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        if head.status.is_server_error()
            || matches!(head.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
        {
            self.rules.setback.replace(Some(format!("answers {}", code.unwrap_or(head.status.as_str()))));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}
