//! Taking packets of spectra, which come out of a [`Gatherer`] as frames like any others.

use std::net::SocketAddr;

use anyhow::{Error, anyhow};
use kahn_journal::Station;
use kahn_journal::assembler::{Frame, Moment, Rate};
use kahn_spectra::{Gatherer, Run};

use super::{Refuse, Tuning};

impl Tuning {
    pub(super) fn take_spectra(
        &mut self,
        gatherer: &mut Gatherer,
        (datagram, sender, moment): (&[u8], SocketAddr, Moment),
        refuse: Refuse,
    ) {
        let is_its =
            |(&station, senders): (&Station, &Vec<_>)| senders.contains(&sender.ip()).then_some(station);
        let (packet, stations) = match gatherer.decode(datagram, moment.date.as_secs()) {
            Ok(Some(decoded)) => decoded,
            Ok(None) => return,
            Err(why) => {
                let Some(station) = self.senders.iter().find_map(is_its) else {
                    return refuse(None, sender, why);
                };
                let vetted = self.overruns.vet(Err(why), sender, moment.now, Rate(self.map.sample_rate));
                return vetted.err().into_iter().for_each(|why| refuse(Some(station), sender, why));
            }
        };
        if let Some(station) = self.senders.range(stations.clone()).find_map(is_its) {
            let heard = gatherer.hear(packet, sender, moment.now, &mut |run| self.take_run(run, refuse));
            heard.unwrap_or_else(|why| refuse(Some(station), sender, why));
        } else if let Some((&station, _)) = self.senders.range(stations.clone()).next() {
            refuse(Some(station), sender, anyhow!("that is not a sender of station {station}"));
        } else if self.map.routes.range(stations.clone()).next().is_none() {
            let (first, last) = stations.into_inner();
            refuse(None, sender, anyhow!("it has stations {first} to {last}, and the map has none of them"));
        }
    }

    /// Takes the frames that have waited long enough, and gives the moment before which all have been taken.
    pub(super) fn finish_spectra(&mut self, moment: Moment, refuse: Refuse) -> Moment {
        let Some(mut gatherer) = self.gatherer.take() else { return moment };
        let waiting = gatherer.tick(moment.now, &mut |run| self.take_run(run, refuse));
        self.gatherer = Some(gatherer);
        let age = waiting.map(|it| moment.now.saturating_sub(it)).unwrap_or_default();
        Moment { now: moment.now - age, date: moment.date - age }
    }

    fn take_run(&mut self, Run { station, position, bytes, sender, at }: Run, refuse: Refuse) {
        let frame = Frame { station, position, samples: self.room.copy(bytes) };
        let heard = self.overruns.vet(Ok(frame), sender, at, Rate(self.map.sample_rate));
        let heard = heard.map_err(|why: Error| (Some(station), why)).and_then(|it| self.hear(it, sender, at));
        heard.unwrap_or_else(|(station, why)| refuse(station, sender, why));
    }
}
