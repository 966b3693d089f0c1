//! A small etcd client: unary gRPC calls with failover, and a watch.

mod login;
mod messages;
mod reads;
mod room;
mod watch;

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures_util::future::join_all;
use http_body_util::BodyExt;
use login::Logins;
use messages::{Compaction, Login, Session};
pub use messages::{Compare, KeyValue, Operation, Outcome, Relation, Transaction};
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};
use percent_encoding::percent_decode;
use prost::Message;
use tokio::time::timeout;
pub use watch::Watch;

use crate::connections::Connections;
use crate::endpoints::{Endpoints, Role, Timeouts};
use crate::error::{Kind, optional};
use crate::settings::Settings;
use crate::{Error, Result, http, servers, tls};

const TIMEOUTS: Timeouts = Timeouts {
    kind: Some(("etcd", 0)),
    ..Timeouts::fixed(Duration::from_millis(500), Duration::from_secs(5))
};
/// A second reply would only share the link with the first. A member that falls silent is given up much sooner.
const LONG_TIMEOUTS: Timeouts = Timeouts::fixed(Duration::from_secs(3600), Duration::from_secs(3600));
/// A member is silent until these are done, and works on even if they are given up.
const SLOW_METHODS: [&str; 3] = ["Auth/Authenticate", "KV/Compact", "Maintenance/Defragment"];
const TLS: tls::Service = tls::Service {
    authorities: "KAHN_ETCD_CA",
    identity: Some(["KAHN_ETCD_CERT", "KAHN_ETCD_KEY"]),
    protocol: b"h2",
};
pub const NO_LOG: &str = "it doesn't hold this store's log: it is the wrong etcd, or has lost its data";
/// A flag for compression, and the length.
const PREFIX_BYTES: usize = 5;

/// gRPC status codes.
const INVALID_ARGUMENT: &[u8] = b"3";
const PERMISSION_DENIED: &[u8] = b"7";
const RESOURCE_EXHAUSTED: &[u8] = b"8";
const OUT_OF_RANGE: &[u8] = b"11";
const UNAUTHENTICATED: &[u8] = b"16";

/// How etcd and gRPC say that a request is over their limits.
const TOO_LARGE: [&str; 3] = ["request is too large", "larger than max", "too many operations"];

/// How long a reply may be.
#[derive(Clone, Copy)]
pub enum Length {
    Short,
    /// It is waited for while it keeps coming.
    Any,
}

pub struct Client {
    http: Connections,
    members: Endpoints<Member>,
    place: String,
    warning: Once,
    /// From then on a denial may pass, since a user or a role may be being changed.
    has_worked: AtomicBool,
    room_made_at: tokio::sync::Mutex<Option<tokio::time::Instant>>,
}

struct Member {
    url: String,
    logins: Option<Arc<Logins>>,
}

impl Client {
    /// Blocks, to read certificates. Connects only when called.
    pub fn new(urls: Vec<String>, settings: &Settings) -> Result<Self> {
        let place = format!("etcd at {}", urls.join(","));
        let tls = (!http::are_plain(&urls)).then(|| tls::configuration(&TLS, settings)).transpose()?;
        servers::add(&urls);
        let password = settings.get("KAHN_ETCD_PASSWORD").unwrap_or_default().into();
        let login = settings.get("KAHN_ETCD_USER").map(|name| Login { name: name.into(), password });
        let members = urls
            .into_iter()
            .map(|url| Member { logins: login.clone().map(|user| Logins::of(&url, user)), url })
            .collect();
        Ok(Self {
            http: Connections::for_grpc(tls),
            members: Endpoints::new(members, Role::ConsensusMember),
            place,
            warning: Once::new(),
            has_worked: AtomicBool::new(false),
            room_made_at: Default::default(),
        })
    }

    pub fn place(&self) -> &str {
        &self.place
    }

    /// The transaction may run more than once, even after this has returned.
    pub async fn transact(&self, transaction: Transaction) -> Result<Outcome> {
        let body = encode(&transaction);
        let attempt = |member| self.transact_on(member, &transaction, &body);
        self.members
            .call(&self.place, TIMEOUTS, attempt)
            .await
            .inspect(|_| self.has_worked.store(true, Relaxed))
    }

    /// As [`Client::transact`], but passes over a member whose answer lacks this key, since its address may lead to
    /// another etcd. Returns `None` if all lack it.
    pub async fn transact_finding(
        &self,
        key: &str,
        transaction: Transaction,
        length: Length,
    ) -> Result<Option<Outcome>> {
        let (body, strangers) = (encode(&transaction), Mutex::new(HashSet::new()));
        let (transaction, body, strangers) = (&transaction, &body, &strangers);
        let attempt = |member| async move {
            let outcome = self.transact_on(member, transaction, body).await?;
            if outcome.value(key).is_some() {
                return Ok(Some(outcome));
            }
            let mut strangers = strangers.lock().expect("no holder panics");
            strangers.insert(member.url.clone());
            match self.members.all().iter().all(|member| strangers.contains(&member.url)) {
                true => Ok(None),
                false => Err(Error::unavailable(format!("etcd at {}", member.url), NO_LOG)),
            }
        };
        let timeouts = match length {
            Length::Short => TIMEOUTS,
            Length::Any => LONG_TIMEOUTS,
        };
        self.members
            .call(&self.place, timeouts, attempt)
            .await
            .inspect(|_| self.has_worked.store(true, Relaxed))
    }

    /// Fails if those of the addresses that answer are not of one etcd, by its id or by having this cluster's log.
    pub async fn check_members(&self, cluster: &str) -> Result<()> {
        let key = format!("kahn/{cluster}/last");
        let look = Transaction { success: vec![Operation::get(&key)], ..Transaction::default() };
        let body = encode(&look);
        let ask = |member| timeout(TIMEOUTS.give_up, self.transact_on(member, &look, &body));
        let answers = join_all(self.members.all().iter().map(ask)).await;
        let mut answered = self.members.all().iter().zip(answers).filter_map(|(member, answer)| {
            answer.ok()?.ok().map(|outcome| (&member.url, (outcome.cluster(), outcome.value(&key).is_some())))
        });
        let Some((first, identity)) = answered.next() else { return Ok(()) };
        match answered.find(|(_, other)| *other != identity) {
            Some((other, _)) => {
                Err(Error::refused(&self.place, format!("{first} and {other} lead to different etcds")))
            }
            None => Ok(()),
        }
    }

    /// Lets etcd reuse the space of what was overwritten or deleted before `revision`.
    ///
    /// Some versions let only their `root` do that. The log works without it, and the next call makes up for this one.
    pub async fn forget_history(&self, revision: i64) {
        if let Err(error) =
            optional(self.call::<()>("KV/Compact", &Compaction { revision, is_awaited: false }).await)
            && (error.is_denied() || !error.is_transient())
        {
            self.warning.call_once(|| {
                tracing::warn!(
                    "{error}: etcd's history will fill it, unless it has --auto-compaction-retention"
                );
            });
        }
    }

    async fn call<Reply: Message + Default>(&self, method: &str, request: &impl Message) -> Result<Reply> {
        let body = encode(request);
        self.members.call(&self.place, TIMEOUTS, |member| self.call_member(member, method, &body)).await
    }

    async fn call_member<Reply: Message + Default>(
        &self,
        member: &Member,
        method: &str,
        body: &Bytes,
    ) -> Result<Reply> {
        let Some(logins) = &member.logins else { return self.post(member, method, body.clone(), None).await };
        let log_in = || {
            let session = self.post::<Session>(member, "Auth/Authenticate", encode(&logins.user), None);
            async move { Ok(session.await?.token) }
        };
        let token = logins.token(None, log_in).await?;
        let reply = match self.post(member, method, body.clone(), Some(&token)).await {
            // Tokens expire, and etcd's versions differ in how they say so.
            Err(error) if error.is_denied() || error.is_refused() => {
                let token = logins.token(Some(&token), log_in).await?;
                self.post(member, method, body.clone(), Some(&token)).await
            }
            reply => reply,
        };
        reply.inspect(|_| logins.note_success())
    }

    fn request(
        &self,
        member: &Member,
        method: &str,
        body: Bytes,
        token: Option<&str>,
    ) -> impl Future<Output = Result<HttpResponse, HttpError>> + use<> {
        let mut request = ::http::Request::post(format!("{}/etcdserverpb.{method}", member.url));
        let headers = [
            ("content-type", Some("application/grpc")),
            ("te", Some("trailers")),
            ("token", token),
            // A member that has lost its leader would otherwise keep a watch open, and tell of nothing.
            ("hasleader", (method == watch::METHOD).then_some("true")),
        ];
        for (name, value) in headers.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            request = request.header(name, value);
        }
        let (http, request) = (self.http.clone(), request.body(body.into()));
        async move { http.send(request.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?).await }
    }

    fn post<Reply: Message + Default>(
        &self,
        member: &Member,
        method: &str,
        body: Bytes,
        token: Option<&str>,
    ) -> impl Future<Output = Result<Reply>> + use<Reply> {
        let silence = if SLOW_METHODS.contains(&method) { LONG_TIMEOUTS } else { TIMEOUTS }.give_up;
        let denial = if self.has_worked.load(Relaxed) { Kind::Denied } else { Kind::Refused };
        exchange(
            self.request(member, method, body, token),
            format!("etcd at {}", member.url),
            silence,
            denial,
        )
    }
}

async fn exchange<Reply: Message + Default>(
    request: impl Future<Output = Result<HttpResponse, HttpError>>,
    place: String,
    silence: Duration,
    denial: Kind,
) -> Result<Reply> {
    let unreachable = |error: HttpError| Error::caused_by(Kind::Unavailable, &place, &error);
    let silent = |_| Error::unavailable(&place, format!("no answer in {silence:.0?}"));
    let response = timeout(silence, request).await.map_err(silent)?.map_err(unreachable)?;
    if !response.status().is_success() {
        return Err(Error::unavailable(&place, format!("the reply is {}", response.status())));
    }
    // A failed call has its status among the headers, or else (over TLS) in trailers after an empty body.
    let (head, mut body) = response.into_parts();
    let (mut received, mut trailers) = (BytesMut::new(), head.headers);
    while let Some(frame) = timeout(silence, body.frame()).await.map_err(silent)? {
        match frame.map_err(unreachable)?.into_data() {
            Ok(data) => received.extend_from_slice(&data),
            Err(frame) => trailers = frame.into_trailers().unwrap_or(trailers),
        }
    }
    let field = |name| trailers.get(name).map_or(&[][..], |value| value.as_bytes());
    let message = percent_decode(field("grpc-message")).decode_utf8_lossy();
    let kind = match field("grpc-status") {
        b"0" => {
            let frame = received.freeze();
            let message = frame.slice(PREFIX_BYTES.min(frame.len())..);
            return Reply::decode(message).map_err(|error| Error::unavailable(&place, error));
        }
        b"" => return Err(Error::unavailable(&place, "the reply is not gRPC")),
        _ if TOO_LARGE.iter().any(|words| message.contains(words)) => {
            let advice = "kahn needs etcd's --max-request-bytes and --max-txn-ops at their defaults or above";
            return Err(Error::refused(&place, format!("{message}: {advice}")));
        }
        RESOURCE_EXHAUSTED if message.contains("space exceeded") => Kind::Full,
        INVALID_ARGUMENT | PERMISSION_DENIED => denial,
        code if code == UNAUTHENTICATED || message.starts_with("auth:") => Kind::Denied,
        // The same code is for a revision that this member has yet to reach.
        OUT_OF_RANGE if message.contains("compacted") => Kind::NotFound,
        _ => Kind::Unavailable,
    };
    Err(Error::new(kind, &place, message))
}

fn encode(message: &impl Message) -> Bytes {
    let mut frame = Vec::with_capacity(PREFIX_BYTES + message.encoded_len());
    frame.put_u8(0);
    frame.put_u32(message.encoded_len() as u32);
    message.encode(&mut frame).expect("a vector grows");
    frame.into()
}
