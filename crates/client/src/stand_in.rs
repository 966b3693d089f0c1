//! Reading new output from the workers, while the store keeps a follower waiting.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use kahn_protocol::plan::Contact;

use crate::Client;

/// The store has by then been asked through a second server.
const LATE: Duration = Duration::from_millis(400);

/// Given the leader, an object's name and a range, it finds those bytes without the store, if it can.
pub trait StandIn:
    Fn(Contact, String, Range<u64>) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static
{
}
impl<F: Fn(Contact, String, Range<u64>) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static> StandIn
    for F
{
}

impl Client {
    /// From now on, a read of output that is late is made this way too. Its bytes are checked like the store's.
    pub fn read_late_output_with(&mut self, stand_in: impl StandIn) {
        self.stand_in = Some(Arc::new(stand_in));
    }

    /// Makes that read, once it is due.
    pub(crate) fn late_read(
        &self,
        object: &str,
        range: Range<u64>,
    ) -> impl Future<Output = Option<Bytes>> + use<> {
        let (way, object) = (self.stand_in.clone().zip(self.ledger().leader), object.to_owned());
        async move {
            let (stand_in, leader) = way?;
            tokio::time::sleep(LATE).await;
            stand_in(leader, object, range).await
        }
    }
}
