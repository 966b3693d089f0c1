//! What can go wrong, and when.
//!
//! A fault at a random time would mostly find nothing under way. So each is a trap, which springs shortly
//! after some occasion has come a few times, and then sets the next.

use fastrand::Rng;
use kahn_protocol::limits::{DIAL_TIMEOUT, PATH_TIMEOUT};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use crate::{pick, spread};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// A quarter of a second has passed.
    Tick,
    /// A message of the detector is sent.
    Probe,
    Growth,
    Output,
    /// A process takes its snapshot, or tokens are saved.
    Piece,
    /// A checkpoint is in the log.
    Commit,
    /// A run's shard is started.
    Start,
    /// A piece of a checkpoint is restored.
    Restore,
    /// A shard is ready to go.
    Ready,
    /// Tokens go to a disk, or come back.
    Spill,
    /// A process ends or gets stuck.
    Over,
    /// A shard reports a floor.
    Floor,
    /// A reader tells its writer where it stands.
    Attach,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The worker dies, and its peers are told.
    Crash,
    /// The machine goes silent.
    PowerCut,
    CrashAll,
    /// Every worker of a failure domain dies.
    #[cfg_attr(not(test), expect(dead_code, reason = "only drills have domains"))]
    DomainCrash,
    /// Its machines go silent.
    #[cfg_attr(not(test), expect(dead_code, reason = "only drills have domains"))]
    DomainPowerCut,
    /// The leader dies. If it runs no process, nothing may be rolled back.
    LeaderCrash,
    /// A worker with processes dies.
    SeatCrash,
    /// A worker dies that keeps another's floors.
    KeeperCrash,
    /// A worker and its keeper die together.
    CrashWithKeeper,
    /// A worker cannot reach its keeper, and dies just before that heals.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a drill has it"))]
    Unkept,
    /// A worker's keeper is cut off and replaced. Just before it is back, the worker dies with its next one.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a drill has it"))]
    OldCopy {
        leader_dies: bool,
    },
    /// A worker with processes reaches only the leader.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a drill has it"))]
    Estranged,
    /// A worker with processes and the leader cannot reach each other. So it is replaced, and runs on.
    Unheard,
    /// The leader reaches the log and the store, and no worker.
    DeafLeader,
    /// A worker with processes takes four times as long over each firing.
    SlowMachine,
    /// The worker is asked to leave, and a new one joins later.
    Drain,
    Pause,
    /// One of the worker's threads stands still.
    Freeze,
    /// One connection breaks, with whatever is in it.
    Reset,
    Isolate,
    Halves,
    /// The machine can hear and not speak, or the other way round.
    OneWay,
    Pair,
    /// A tenth of the pairs of machines, or half of them, reach each other only through relays.
    SilentPairs,
    SlowMessages,
    /// Connections take up to 15 s to open.
    SlowPaths,
    LogCutOff,
    StoreCutOff,
    /// Every machine's requests fail at random, before or after they take effect, or take seconds.
    FlakyStore,
    /// A tenth of the store's keys take 25 s.
    SlowKeys,
    /// The store refuses a worker with processes.
    KeyRevoked,
    /// A worker dies, and the store has lost the checkpoint.
    LostCheckpoint,
    /// A disk refuses writes, and may lose what it has.
    BadDisk,
    /// A disk says that it has no room, and keeps what it has.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a drill has it"))]
    FullDisk,
    ClockJump,
    /// A process panics, and the user submits its job again.
    Panic,
    /// A user cancels the job, and submits it again.
    Cancel,
    /// A user changes a process's settings.
    Set,
    /// A user changes which tokens the filters pass, and so how many.
    #[cfg_attr(not(test), expect(dead_code, reason = "only drills have it"))]
    SetFilters,
    /// A user gives a process other parameters.
    Mend,
    /// A user ends the job's sources.
    Stop,
    /// The same, with `--drop-input`.
    #[cfg_attr(not(test), expect(dead_code, reason = "only drills have it"))]
    StopDropping,
}

#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub occasion: Occasion,
    /// How many of them it lets pass.
    pub skips: u64,
    pub delay: Time,
    pub fault: Fault,
    pub length: Time,
}

impl Trap {
    pub fn draw(random: &mut Rng) -> Self {
        Self::draw_brief(random).or_outlasting(random)
    }

    /// A third of the cuts outlast the patience of an open link, and some of those that of a new one.
    fn or_outlasting(self, random: &mut Rng) -> Self {
        use Fault::*;
        let outlasts =
            matches!(self.fault, Isolate | Halves | OneWay | Pair | Unheard) && random.u32(..3) == 0;
        Self {
            length: if outlasts { spread(random, PATH_TIMEOUT, 3 * DIAL_TIMEOUT / 2) } else { self.length },
            ..self
        }
    }

    fn draw_brief(random: &mut Rng) -> Self {
        use Fault::*;
        use Occasion::*;
        let (occasion, most) = pick(
            random,
            &[
                (Tick, 6),
                (Tick, 20),
                (Probe, 60),
                (Growth, 4),
                (Output, 40),
                (Piece, 40),
                (Commit, 3),
                (Commit, 1),
            ]
            .into_iter()
            .chain([(Start, 6), (Restore, 10), (Ready, 6), (Over, 4)])
            .collect::<Vec<_>>(),
        );
        let deaths =
            [Crash, Crash, Crash, PowerCut, CrashAll, Drain, Drain, Pause, Pause, Freeze, ClockJump, Cancel];
        let network = [Reset, Reset, Isolate, Halves, OneWay, Pair, SilentPairs, SlowMessages];
        let rare = pick(random, &[SlowMachine, SlowPaths, SlowKeys, KeyRevoked, LostCheckpoint]);
        Self {
            occasion,
            skips: spread(random, 1, most) - 1,
            delay: spread(random, 10 * MICROSECOND, 100 * MILLISECOND),
            fault: pick(
                random,
                &[
                    &deaths[..],
                    &network,
                    &[
                        LogCutOff,
                        StoreCutOff,
                        FlakyStore,
                        Panic,
                        Stop,
                        Stop,
                        Set,
                        Set,
                        Set,
                        Mend,
                        Mend,
                        Mend,
                        LeaderCrash,
                        rare,
                        rare,
                    ],
                ]
                .concat(),
            ),
            length: spread(random, 100 * MILLISECOND, 12 * SECOND),
        }
    }

    /// One that springs once floors have had time to rise, and often more while the job recovers from it.
    pub fn draw_for_floors(random: &mut Rng) -> Vec<Self> {
        use Fault::*;
        use Occasion::*;
        let count = pick(random, &[1, 1, 2, 3]);
        let trap = |index| {
            let drawn = Self::draw_brief(random);
            let (occasion, most) = match index {
                0 => pick(random, &[(Tick, 16), (Tick, 16), (Tick, 8), (Floor, 20), (Floor, 20), (Over, 3)]),
                _ => {
                    pick(random, &[(Tick, 3), (Attach, 4), (Attach, 4), (Floor, 4), (Ready, 2), (Restore, 3)])
                }
            };
            let loss = pick(
                random,
                &[PowerCut, Drain, Pause, Isolate, Unheard, KeeperCrash, CrashWithKeeper, Set, Stop],
            );
            let fault = pick(random, &[SeatCrash, loss, drawn.fault]);
            // Long enough for the worker to be replaced, and to wake beside its successor.
            let length =
                drawn.length + if matches!(fault, Pause | Isolate | Unheard) { 3 * SECOND } else { 0 };
            Self { occasion, skips: random.u64(..most), fault, length, ..drawn }.or_outlasting(random)
        };
        (0..count).map(trap).collect()
    }

    /// The same, but the first may cost a worker its seat and leave it alive.
    pub fn draw_for_night(random: &mut Rng) -> Vec<Self> {
        use Fault::*;
        let mut traps = Self::draw_for_floors(random);
        let (fault, length) =
            (pick(random, &[Unheard, Unheard, Pause, Isolate, Pair, Reset, DeafLeader]), 4 * SECOND);
        traps[0] = Self { occasion: Occasion::Tick, skips: random.u64(..24), fault, length, ..traps[0] };
        traps
    }

    /// One that springs while a queue spills.
    pub fn draw_for_spill(random: &mut Rng) -> Self {
        let drawn = Self::draw_brief(random);
        let fault = pick(random, &[Fault::BadDisk, drawn.fault]);
        Self { occasion: Occasion::Spill, skips: spread(random, 1, 200) - 1, fault, ..drawn }
            .or_outlasting(random)
    }
}

impl Fault {
    /// Whether it may cost time, but never a run.
    pub fn is_harmless(self) -> bool {
        matches!(
            self,
            Self::SlowMachine
                | Self::SlowPaths
                | Self::SilentPairs
                | Self::SlowKeys
                | Self::ClockJump
                | Self::Stop
                | Self::StopDropping
                | Self::Set
                | Self::SetFilters
        )
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Crash | Self::SeatCrash | Self::PowerCut | Self::LeaderCrash | Self::LostCheckpoint => {
                "faults: one worker dies"
            }
            Self::KeeperCrash => "faults: a keeper dies",
            Self::Estranged => "faults: a worker reaches only the leader",
            Self::OldCopy { .. } => "faults: only a former keeper's copy is left",
            Self::Unkept => "faults: a worker dies far ahead of its keeper's copy",
            Self::CrashWithKeeper => "faults: a worker dies with its keeper",
            Self::Drain => "faults: a worker is drained",
            Self::DomainCrash | Self::DomainPowerCut => "faults: a domain is lost",
            Self::CrashAll => "faults: every worker dies",
            Self::SlowMachine => "faults: a slow machine",
            Self::SlowKeys => "faults: slow keys",
            Self::Pause | Self::Freeze => "faults: pause",
            Self::Reset => "faults: broken connection",
            Self::Isolate | Self::Halves | Self::OneWay | Self::Pair | Self::Unheard | Self::DeafLeader => {
                "faults: partition"
            }
            Self::SilentPairs => "faults: silent pairs",
            Self::SlowMessages | Self::SlowPaths => "faults: slow messages",
            Self::LogCutOff | Self::StoreCutOff | Self::FlakyStore | Self::KeyRevoked => {
                "faults: log or store"
            }
            Self::BadDisk | Self::FullDisk => "faults: a disk fails",
            Self::ClockJump => "faults: clock jump",
            Self::Panic => "faults: a process panics",
            Self::Set | Self::SetFilters => "faults: asked to change a setting",
            Self::Mend => "faults: asked to mend",
            Self::Stop | Self::StopDropping => "faults: asked to stop",
            Self::Cancel => "faults: cancelled and resumed",
        }
    }
}
