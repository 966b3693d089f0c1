//! Which workers are apt to be lost together.
//!
//! The design is explained in `journal/decisions/failure-domains.md`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// The failure domain of each worker that has named one.
pub type Domains = BTreeMap<SocketAddr, String>;

/// Where a worker is. In order, the workers of one domain are together, and so are those of one machine within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Whereabouts<'a> {
    domain: Option<&'a str>,
    machine: IpAddr,
}

impl<'a> Whereabouts<'a> {
    /// With no domain, its machine is its own.
    pub fn new(worker: SocketAddr, domain: Option<&'a str>) -> Self {
        Self { domain, machine: worker.ip() }
    }

    /// Those of a worker that may be among these.
    pub fn among(worker: SocketAddr, domains: &'a Domains) -> Self {
        Self::new(worker, domains.get(&worker).map(String::as_str))
    }

    /// How much a failure here would take of these others: 1 for each in its domain, and 2 if that is on its machine.
    /// Whatever stands in for others goes where this is least. Two names are believed even on one machine.
    pub fn shared_risk(self, others: impl IntoIterator<Item = Self>) -> usize {
        let with = |other: Self| match self.domain.zip(other.domain) {
            Some((own, others)) if own != others => 0,
            _ if self.machine == other.machine => 2,
            both => usize::from(both.is_some()),
        };
        others.into_iter().map(with).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_domain_is_safest_and_then_another_machine() {
        let at = |host, domain| Whereabouts::new(([10, 0, 0, host], 7400).into(), domain);
        let (a, b) = (Some("a"), Some("b"));
        let others = [at(2, b), at(1, b), at(2, None), at(2, a), at(1, a), at(1, None)];
        assert_eq!(others.map(|other| at(1, a).shared_risk([other])), [0, 0, 0, 1, 2, 2]);
        assert_eq!(others.map(|other| at(1, None).shared_risk([other])), [0, 2, 0, 0, 2, 2]);
    }
}
