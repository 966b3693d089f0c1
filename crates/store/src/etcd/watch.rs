//! Hearing of new keys without asking.
//!
//! The design is explained in `journal/decisions/asking-etcd-only-for-news.md`.

use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpResponse};
use prost::Message;
use tokio::sync::watch::{Receiver, Sender, channel};

use super::messages::{Event, WatchReply, WatchRequest};
use super::{Client, KeyValue, PREFIX_BYTES, encode};

pub const METHOD: &str = "Watch/Watch";

/// It lasts until it breaks, or its last clone is dropped. If its member falls silent, so does the watch.
#[derive(Clone)]
pub struct Watch {
    member: String,
    /// `None` until the member has confirmed the watch.
    newest: Receiver<Option<KeyValue>>,
}

impl Watch {
    /// The last key that was put, once that is this one or a later. `None` if the watch has broken.
    pub async fn reach(&mut self, key: &str) -> Option<KeyValue> {
        let has_come = |newest: &Option<KeyValue>| newest.as_ref().is_some_and(|newest| *newest.key >= *key);
        self.newest.wait_for(has_come).await.ok()?.clone()
    }
}

impl Client {
    /// Watches for puts in a folder after `revision`. It breaks when `anchor`, which must sort just after that, is deleted.
    pub fn watch(&self, folder: &str, anchor: &str, revision: i64) -> Watch {
        let member = self.members.best();
        let token = member.logins.as_ref().and_then(|logins| logins.known());
        let body = encode(&WatchRequest::new(folder, &format!("{anchor}\0"), revision + 1));
        let request = self.request(member, METHOD, body, token.as_deref());
        let ((sender, newest), folder, anchor) = (channel(None), folder.to_owned(), anchor.to_owned());
        // Replies that nobody read would hold up the connection's other calls.
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                _ = pass_on(request, &folder, &anchor, &sender) => {}
            }
        });
        Watch { member: member.url.clone(), newest }
    }

    /// Whether a watch is in force at the member that answers this client's calls.
    pub fn serves(&self, watch: &Watch) -> bool {
        watch.newest.has_changed().is_ok()
            && watch.newest.borrow().is_some()
            && self.members.best().url == watch.member
    }
}

async fn pass_on(
    request: impl Future<Output = Result<HttpResponse, HttpError>>,
    folder: &str,
    anchor: &str,
    newest: &Sender<Option<KeyValue>>,
) -> Option<()> {
    let (mut replies, mut received) = (request.await.ok()?.into_body(), Vec::new());
    loop {
        received.extend(replies.frame().await?.ok()?.into_data().ok()?);
        while let Some(([_, length @ ..], rest)) = received.split_first_chunk::<PREFIX_BYTES>()
            && let Some((message, rest)) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)
        {
            let reply = WatchReply::decode(message).ok().filter(|reply| !reply.canceled)?;
            if reply.created {
                newest.send_replace(Some(KeyValue::default()));
            }
            for Event { is_deletion, entry } in reply.events {
                match entry? {
                    entry if is_deletion && entry.key == anchor => return None,
                    entry if !is_deletion && entry.key.starts_with(folder) => {
                        _ = newest.send_replace(Some(entry))
                    }
                    _ => {}
                }
            }
            received = rest.to_vec();
        }
    }
}
