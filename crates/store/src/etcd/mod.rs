//! A small etcd client: unary gRPC calls, with failover.

mod messages;

use std::sync::{Mutex, Once};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use messages::{Compaction, Login, Session};
pub use messages::{Compare, KeyValue, Operation, Outcome, Relation, Transaction};
use percent_encoding::percent_decode;
use prost::Message;

use crate::endpoints::{Endpoints, Patience, Role};
use crate::error::{Kind, optional};
use crate::settings::Settings;
use crate::{Error, Result, http};

const PATIENCE: Patience =
    Patience { ask_another: Duration::from_millis(500), give_up: Duration::from_secs(5) };
/// A flag for compression, and the length.
const PREFIX_BYTES: usize = 5;

/// gRPC status codes.
const INVALID_ARGUMENT: &[u8] = b"3";
const PERMISSION_DENIED: &[u8] = b"7";
const OUT_OF_RANGE: &[u8] = b"11";

pub struct Client {
    http: reqwest::Client,
    members: Endpoints<Member>,
    login: Option<Login>,
    place: String,
    warning: Once,
}

struct Member {
    url: String,
    token: Mutex<Option<String>>,
}

impl Client {
    /// Blocks, to read certificates. Connects only when called.
    pub fn new(urls: Vec<String>, settings: &Settings) -> Result<Self> {
        let place = format!("etcd at {}", urls.join(","));
        let refused = |error| Error::caused_by(Kind::Refused, &place, &error);
        let mut builder = http::client(&urls, settings, "KAHN_ETCD_CA")?.http2_prior_knowledge().no_proxy();
        match (settings.file("KAHN_ETCD_CERT")?, settings.file("KAHN_ETCD_KEY")?) {
            (Some(certificate), Some(key)) => {
                builder = builder.identity(
                    reqwest::Identity::from_pem(&[certificate, key].join(&b'\n')).map_err(refused)?,
                );
            }
            (None, None) => {}
            _ => return Err(Error::refused(&place, "set both KAHN_ETCD_CERT and KAHN_ETCD_KEY, or neither")),
        }
        let password = settings.get("KAHN_ETCD_PASSWORD").unwrap_or_default().into();
        let login = settings.get("KAHN_ETCD_USER").map(|name| Login { name: name.into(), password });
        let members = urls.into_iter().map(|url| Member { url, token: Mutex::default() }).collect();
        let http = builder.build().map_err(refused)?;
        Ok(Self {
            http,
            members: Endpoints::new(members, Role::ConsensusMember),
            login,
            place,
            warning: Once::new(),
        })
    }

    pub fn place(&self) -> &str {
        &self.place
    }

    /// The transaction may run more than once, even after this has returned.
    pub async fn transact(&self, transaction: Transaction) -> Result<Outcome> {
        self.call("KV/Txn", &transaction).await
    }

    /// Lets etcd reuse the space of what was overwritten or deleted before `revision`.
    ///
    /// Some versions let only their `root` do that. The log works without it, and the next call makes up for this one.
    pub async fn forget_history(&self, revision: i64) {
        if let Err(error) = optional(self.call::<()>("KV/Compact", &Compaction { revision }).await)
            && !error.is_transient()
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
        self.members.call(&self.place, PATIENCE, |member| self.call_member(member, method, &body)).await
    }

    async fn call_member<Reply: Message + Default>(
        &self,
        member: &Member,
        method: &str,
        body: &Bytes,
    ) -> Result<Reply> {
        let Some(login) = &self.login else { return self.post(member, method, body.clone(), None).await };
        let known = member.token.lock().expect("no holder panics").clone();
        if let Some(token) = known
            && let Ok(reply) = self.post(member, method, body.clone(), Some(&token)).await
        {
            return Ok(reply);
        }
        // Tokens expire, and etcd's versions differ in how they say so.
        let Session { token } = self.post(member, "Auth/Authenticate", encode(login), None).await?;
        *member.token.lock().expect("no holder panics") = Some(token.clone());
        self.post(member, method, body.clone(), Some(&token)).await
    }

    async fn post<Reply: Message + Default>(
        &self,
        member: &Member,
        method: &str,
        body: Bytes,
        token: Option<&str>,
    ) -> Result<Reply> {
        let place = format!("etcd at {}", member.url);
        let unreachable =
            |error: reqwest::Error| Error::caused_by(Kind::Unavailable, &place, &error.without_url());
        let mut request = self.http.post(format!("{}/etcdserverpb.{method}", member.url)).body(body);
        request = request.header("content-type", "application/grpc").header("te", "trailers");
        if let Some(token) = token {
            request = request.header("token", token);
        }
        let response =
            request.send().await.and_then(reqwest::Response::error_for_status).map_err(unreachable)?;
        // A failed call has its status among the headers, or else (over TLS) in trailers after an empty body.
        let (head, body) = ::http::Response::from(response).into_parts();
        let body = http_body_util::BodyExt::collect(body).await.map_err(unreachable)?;
        let trailers = body.trailers().unwrap_or(&head.headers);
        let field = |name| trailers.get(name).map_or(&[][..], |value| value.as_bytes());
        let kind = match field("grpc-status") {
            b"0" => {
                let frame = body.to_bytes();
                let message = frame.slice(PREFIX_BYTES.min(frame.len())..);
                return Reply::decode(message).map_err(|error| Error::unavailable(&place, error));
            }
            b"" => return Err(Error::unavailable(&place, "the reply is not gRPC")),
            INVALID_ARGUMENT | PERMISSION_DENIED => Kind::Refused,
            // That revision has been compacted already.
            OUT_OF_RANGE => Kind::NotFound,
            _ => Kind::Unavailable,
        };
        Err(Error::new(kind, &place, percent_decode(field("grpc-message")).decode_utf8_lossy()))
    }
}

fn encode(message: &impl Message) -> Bytes {
    let mut frame = Vec::with_capacity(PREFIX_BYTES + message.encoded_len());
    frame.put_u8(0);
    frame.put_u32(message.encoded_len() as u32);
    message.encode(&mut frame).expect("a vector grows");
    frame.into()
}
