//! Joining the listeners' drafts of some blocks, with one call to each machine that has frames to add.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::WINDOW;
use super::hearing::{Hearing, Voice};
use super::owner::{Ending, Owner};
use crate::block::common;
use crate::message::Part;
use crate::{Block, Content, Digest, Reply, Request, World};

/// The version of a block that the owner has chosen.
pub struct Decision {
    pub block: Block,
    pub digest: Option<Digest>,
    /// At hand if the holders' drafts differ.
    pub content: Option<Content>,
    /// A machine that has listed a draft which would make it better, and cannot give that.
    pub withheld_by: Option<SocketAddr>,
}

/// How long each machine has taken to answer.
pub type Times = BTreeMap<SocketAddr, Duration>;

/// A block whose drafts differ.
#[derive(Default)]
struct Joint<'a> {
    content: Option<Content>,
    withheld: Vec<(SocketAddr, &'a Digest)>,
}

impl Joint<'_> {
    /// What it wants of a draft: all of it, or the frames that it lacks.
    fn wants(&self, block: Block, draft: &Digest) -> Option<Part> {
        let ranges = self.content.as_ref().map(|it| common(&it.digest.gaps, &draft.frames()));
        let fits = self.content.as_ref().is_none_or(|it| it.digest.length == draft.length);
        (fits && ranges.as_ref().is_none_or(|it| !it.is_empty())).then_some(Part {
            block,
            checksum: draft.checksum,
            ranges,
        })
    }

    /// Returns `None` if the bytes do not fit.
    fn take(&mut self, part: &Part, draft: &Digest, bytes: Bytes) -> Option<()> {
        self.content = Some(match self.content.as_ref().zip(part.ranges.as_ref()) {
            Some((it, ranges)) => it.filled(ranges, &bytes, common(&it.digest.gaps, &draft.gaps))?,
            None => Content { digest: draft.clone(), samples: bytes },
        });
        Some(())
    }
}

impl<W: World> Owner<'_, W> {
    /// Where drafts differ, a whole one wins, and then the owner's. Returns `None` if they do not fit.
    pub(super) async fn decide(
        &self,
        blocks: Range<Block>,
        hearing: &Hearing,
        times: &mut Times,
    ) -> Result<Option<Vec<Decision>>, Ending> {
        let first = |block| hearing.voices[0].drafts.digests.get(&block);
        let differs = |&block: &Block| {
            hearing.drafts().any(|it| {
                it.digests.get(&block) != first(block) || it.others.iter().any(|other| other.0 == block)
            })
        };
        let mut joints = BTreeMap::from_iter(blocks.clone().filter(differs).map(|it| (it, Joint::default())));
        // One that is no holder was most likely left out for being slow, so it is asked for as little as can be.
        let mut voices = Vec::from_iter(hearing.voices.iter().enumerate());
        voices.sort_by_key(|(rank, Voice { drafts, .. })| {
            let gaps = |block| drafts.digests.get(&block).map_or(u32::MAX, Digest::gap_bytes);
            (*rank > 0, *rank > 2, blocks.clone().map(gaps).map(u64::from).sum::<u64>())
        });
        let fullest = voices.iter().map(|(_, it)| {
            (it.address, Vec::from_iter(it.drafts.digests.iter().map(|(&block, draft)| (block, draft))))
        });
        let others = voices.iter().flat_map(|(_, it)| {
            it.drafts.others.iter().map(|(block, draft)| (it.address, vec![(*block, draft)]))
        });
        for (machine, drafts) in Vec::from_iter(fullest.chain(others)) {
            if self.add(machine, &drafts, &mut joints, times).await?.is_none() {
                return Ok(None);
            }
        }
        let mut decisions = Vec::new();
        for block in blocks {
            let Some(mut joint) = joints.remove(&block) else {
                decisions.push(Decision {
                    block,
                    digest: first(block).cloned(),
                    content: None,
                    withheld_by: None,
                });
                continue;
            };
            let adds_some = |draft: &Digest| {
                let joined = joint.content.as_ref();
                joined.is_none_or(|it| common(&it.digest.gaps, &draft.gaps) != it.digest.gaps)
            };
            let mut withheld_by = joint.withheld.iter().find(|it| adds_some(it.1)).map(|it| it.0);
            // A draft that is not its listener's last word may have frames with a wrong time.
            let is_other = |whole: &Digest| joint.content.as_ref().is_none_or(|it| it.digest != *whole);
            if let Some((machine, whole)) = hearing.whole(block).filter(|it| is_other(it.1)) {
                let samples = self.fetch_whole(machine, block, whole).await?;
                withheld_by = samples.is_none().then_some(machine);
                joint.content =
                    samples.map(|samples| Content { digest: whole.clone(), samples }).or(joint.content);
            }
            let digest = joint.content.as_ref().map(|content| content.digest.clone());
            decisions.push(Decision { block, digest, content: joint.content, withheld_by });
        }
        Ok(Some(decisions))
    }

    /// Adds what a machine's drafts have. No call is for more than a window's bytes.
    async fn add<'a>(
        &self,
        machine: SocketAddr,
        drafts: &[(Block, &'a Digest)],
        joints: &mut BTreeMap<Block, Joint<'a>>,
        times: &mut Times,
    ) -> Result<Option<()>, Ending> {
        let want =
            |&(block, draft): &(Block, &'a Digest)| Some((joints.get(&block)?.wants(block, draft)?, draft));
        let (wanted, mut has_failed) = (Vec::from_iter(drafts.iter().filter_map(want)), false);
        let mut rest = &wanted[..];
        while let Some((_, draft)) = rest.first() {
            let mut room = WINDOW * u64::from(draft.length);
            let fits = |(part, draft): &&(Part, &Digest)| {
                room.checked_sub(part.bytes(draft).into()).map(|left| room = left).is_some()
            };
            let (call, later) = rest.split_at(rest.iter().take_while(fits).count());
            let (parts, asked) = (call.iter().map(|it| it.0.clone()).collect(), Instant::now());
            let given = if has_failed { None } else { self.fetch(machine, parts).await? };
            let longest = times.entry(machine).or_default();
            (*longest, has_failed, rest) = (asked.elapsed().max(*longest), given.is_none(), later);
            let mut given = given.into_iter().flatten();
            for (part, draft) in call {
                let joint = joints.get_mut(&part.block).expect("it wants the part");
                match given.next().flatten() {
                    Some(bytes) if joint.take(part, draft, bytes.clone()).is_none() => return Ok(None),
                    Some(_) => {}
                    None => joint.withheld.push((machine, draft)),
                }
            }
        }
        Ok(Some(()))
    }

    async fn fetch(&self, from: SocketAddr, parts: Vec<Part>) -> Result<Option<Vec<Option<Bytes>>>, Ending> {
        let reply = self.ask(from, Request::Fetch { station: self.station, parts }).await?;
        Ok(if let Reply::Parts(parts) = reply { Some(parts) } else { None })
    }

    pub(super) async fn fetch_whole(
        &self,
        from: SocketAddr,
        block: Block,
        &Digest { checksum, .. }: &Digest,
    ) -> Result<Option<Bytes>, Ending> {
        let parts = self.fetch(from, vec![Part { block, checksum, ranges: None }]).await?;
        Ok(parts.and_then(|mut it| it.pop()?))
    }
}
