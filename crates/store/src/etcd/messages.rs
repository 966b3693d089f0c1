//! The few messages of etcd's v3 API that the log needs. The tags are etcd's.

use std::cmp::Ordering;

use bytes::Bytes;
use prost::Message;

/// Runs `success` if every comparison holds, and `failure` if not, atomically.
#[derive(Clone, Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    pub failure: Vec<Operation>,
}

impl Transaction {
    /// What it is about.
    pub fn first_key(&self) -> Option<&str> {
        let Operation { range, put, delete } = self.success.first()?;
        let start = range.as_ref().or(delete.as_ref()).map(|range| &*range.start);
        start.or(put.as_ref().map(|put| &*put.key))
    }

    /// The reads of the branches for success and for failure, unless either does anything else.
    pub fn reads(&self) -> Option<[Vec<&KeyRange>; 2]> {
        let [success, failure] = [&self.success, &self.failure]
            .map(|branch| branch.iter().map(|operation| operation.range.as_ref()).collect::<Option<_>>());
        Some([success?, failure?])
    }
}

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 1)]
    relation: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 4)]
    version: Option<i64>,
    #[prost(string, optional, tag = 7)]
    value: Option<String>,
}

pub enum Relation {
    Equal = 0,
    Greater = 1,
    Less = 2,
}

impl Compare {
    /// Compares bytewise, and never holds for a missing key.
    pub fn text(key: &str, relation: Relation, value: String) -> Self {
        const VALUE: i32 = 3;
        Self { relation: relation as i32, target: VALUE, key: key.into(), value: Some(value), version: None }
    }

    pub fn absent(key: &str) -> Self {
        const VERSION: i32 = 0;
        Self {
            relation: Relation::Equal as i32,
            target: VERSION,
            key: key.into(),
            value: None,
            version: Some(0),
        }
    }

    pub fn read(&self) -> KeyRange {
        KeyRange { start: self.key.clone(), ..KeyRange::default() }
    }

    /// What etcd would say, given the reply to [`Compare::read`].
    pub fn holds(&self, reply: &RangeResponse) -> bool {
        let order = match (&self.value, reply.found.first()) {
            (Some(_), None) => return false,
            (Some(value), Some(entry)) => entry.value[..].cmp(value.as_bytes()),
            (None, entry) => entry.map_or(0, |entry| entry.version as i64).cmp(&self.version.unwrap_or(0)),
        };
        let relation = match order {
            Ordering::Equal => Relation::Equal,
            Ordering::Greater => Relation::Greater,
            Ordering::Less => Relation::Less,
        };
        relation as i32 == self.relation
    }
}

/// Exactly one field is set.
#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = 1)]
    range: Option<KeyRange>,
    #[prost(message, optional, tag = 2)]
    put: Option<Put>,
    #[prost(message, optional, tag = 3)]
    delete: Option<KeyRange>,
}

impl Operation {
    pub fn get(key: &str) -> Self {
        Self::range(key, "")
    }

    pub fn range(start: &str, end: &str) -> Self {
        Self {
            range: Some(KeyRange { start: start.into(), end: end.into(), ..KeyRange::default() }),
            ..Self::default()
        }
    }

    /// Reads only the keys that were put after a revision.
    pub fn range_since(start: &str, end: &str, revision: i64) -> Self {
        let range = KeyRange { start: start.into(), end: end.into(), revision: 0, put_from: revision + 1 };
        Self { range: Some(range), ..Self::default() }
    }

    pub fn put(key: &str, value: impl Into<Bytes>) -> Self {
        Self { put: Some(Put { key: key.into(), value: value.into() }), ..Self::default() }
    }

    pub fn delete(start: &str, end: &str) -> Self {
        Self { delete: Self::range(start, end).range, ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct KeyRange {
    #[prost(string, tag = 1)]
    start: String,
    #[prost(string, tag = 2)]
    end: String,
    /// As the keys were then, or with 0 as they are.
    #[prost(int64, tag = 4)]
    pub revision: i64,
    #[prost(int64, tag = 10)]
    put_from: i64,
}

#[derive(Clone, Message)]
struct Put {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

#[derive(Clone, Message)]
pub struct Outcome {
    #[prost(message, optional, tag = 1)]
    header: Option<Header>,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    responses: Vec<Response>,
}

impl Outcome {
    /// That of a transaction which has yet to read anything, at the revision of this reply.
    pub fn as_of(reply: RangeResponse) -> Self {
        Self { header: reply.header, succeeded: true, responses: Vec::new() }
    }

    pub fn add(&mut self, reply: RangeResponse) {
        self.responses.push(Response { range: Some(reply) });
    }

    /// What the reads found, in order.
    pub fn found(&self) -> impl Iterator<Item = &KeyValue> {
        self.responses.iter().flat_map(|response| &response.range).flat_map(|range| &range.found)
    }

    pub fn value(&self, key: &str) -> Option<Bytes> {
        self.found().find(|entry| entry.key == key).map(|entry| entry.value.clone())
    }

    /// How often a key that was read has been put. A snapshot keeps that.
    pub fn puts_of(&self, key: &str) -> u64 {
        self.found().find(|entry| entry.key == key).map_or(0, |entry| entry.version)
    }

    /// The revision at which a key that was read was last put.
    pub fn put_at(&self, key: &str) -> i64 {
        self.found().find(|entry| entry.key == key).map_or(0, |entry| entry.put_at)
    }

    /// The id of the etcd cluster that answered.
    pub fn cluster(&self) -> u64 {
        self.header.as_ref().map_or(0, |header| header.cluster)
    }

    pub fn revision(&self) -> i64 {
        self.header.as_ref().map_or(0, |header| header.revision)
    }
}

#[derive(Clone, Message)]
struct Header {
    #[prost(uint64, tag = 1)]
    cluster: u64,
    #[prost(uint64, tag = 2)]
    member: u64,
    #[prost(int64, tag = 3)]
    revision: i64,
}

#[derive(Clone, Message)]
struct Response {
    #[prost(message, optional, tag = 1)]
    range: Option<RangeResponse>,
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, optional, tag = 1)]
    header: Option<Header>,
    #[prost(message, repeated, tag = 2)]
    found: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(int64, tag = 3)]
    put_at: i64,
    #[prost(uint64, tag = 4)]
    version: u64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct Compaction {
    #[prost(int64, tag = 1)]
    pub revision: i64,
    /// Whether the reply comes only once the space is free.
    #[prost(bool, tag = 2)]
    pub is_awaited: bool,
}

#[derive(Clone, Message)]
pub struct Status {
    #[prost(message, optional, tag = 1)]
    header: Option<Header>,
    #[prost(int64, tag = 3)]
    pub bytes: i64,
    #[prost(uint64, tag = 4)]
    leader: u64,
    #[prost(int64, tag = 9)]
    pub bytes_in_use: i64,
}

impl Status {
    pub fn is_leader(&self) -> bool {
        self.header.as_ref().is_some_and(|header| header.member == self.leader)
    }

    pub fn revision(&self) -> i64 {
        self.header.as_ref().map_or(0, |header| header.revision)
    }
}

/// The default asks for all that are raised.
#[derive(Clone, Message)]
pub struct AlarmRequest {
    #[prost(int32, tag = 1)]
    action: i32,
    #[prost(uint64, tag = 2)]
    member: u64,
    #[prost(int32, tag = 3)]
    kind: i32,
}

#[derive(Clone, Message)]
pub struct Alarms {
    #[prost(message, repeated, tag = 2)]
    pub raised: Vec<Alarm>,
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(uint64, tag = 1)]
    member: u64,
    #[prost(int32, tag = 2)]
    pub kind: i32,
}

impl Alarm {
    pub const NO_SPACE: i32 = 1;

    pub fn disarming(&self) -> AlarmRequest {
        const DEACTIVATE: i32 = 2;
        AlarmRequest { action: DEACTIVATE, member: self.member, kind: self.kind }
    }
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Login {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(string, tag = 2)]
    pub password: String,
}

#[derive(Clone, Message)]
pub struct Session {
    #[prost(string, tag = 2)]
    pub token: String,
}

#[derive(Clone, Message)]
pub struct WatchRequest {
    #[prost(message, optional, tag = 1)]
    create: Option<Watch>,
}

impl WatchRequest {
    pub fn new(start: &str, end: &str, start_revision: i64) -> Self {
        Self { create: Some(Watch { start: start.into(), end: end.into(), start_revision }) }
    }
}

#[derive(Clone, Message)]
struct Watch {
    #[prost(string, tag = 1)]
    start: String,
    #[prost(string, tag = 2)]
    end: String,
    #[prost(int64, tag = 3)]
    start_revision: i64,
}

#[derive(Clone, Message)]
pub struct WatchReply {
    #[prost(bool, tag = 3)]
    pub created: bool,
    #[prost(bool, tag = 4)]
    pub canceled: bool,
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<Event>,
}

#[derive(Clone, Message)]
pub struct Event {
    #[prost(bool, tag = 1)]
    pub is_deletion: bool,
    #[prost(message, optional, tag = 2)]
    pub entry: Option<KeyValue>,
}
