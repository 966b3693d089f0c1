//! The address at which other machines can reach a listener.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Returns `listen`, with a wildcard IP replaced by this machine's primary one.
///
/// That is the address of the interface with the default route, or else of the first one that is up, or
/// else loopback. No packet is sent.
pub fn advertised_address(listen: SocketAddr) -> SocketAddr {
    if !listen.ip().is_unspecified() {
        return listen;
    }
    let routes = std::fs::read_to_string("/proc/net/route").unwrap_or_default();
    let primary = default_interface(&routes);
    let loopback: IpAddr =
        if listen.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    let ip = if_addrs::get_if_addrs()
        .unwrap_or_default()
        .into_iter()
        .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
        // An IPv6 wildcard also takes IPv4 connections, but not the other way round.
        .filter(|interface| interface.ip().is_ipv4() || listen.is_ipv6())
        .min_by_key(|interface| {
            let other_family = interface.ip().is_ipv4() != listen.is_ipv4();
            (Some(interface.name.as_str()) != primary, !interface.is_oper_up(), other_family)
        })
        .map_or(loopback, |interface| interface.ip());
    SocketAddr::new(ip, listen.port())
}

/// The interface of the cheapest default route in the kernel's routing table.
fn default_interface(routes: &str) -> Option<&str> {
    let default_routes =
        routes.lines().filter_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [name, "00000000", _, _, _, _, metric, "00000000", ..] => {
                Some((metric.parse::<u32>().ok()?, name))
            }
            _ => None,
        });
    default_routes.min().map(|(_, name)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cheapest_default_route_is_primary() {
        let routes = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT\n\
            docker0 000011AC 00000000 0001 0 0 0 0000FFFF 0 0 0\n\
            wlan0 00000000 0100A8C0 0003 0 0 600 00000000 0 0 0\n\
            eth0 00000000 0100000A 0003 0 0 100 00000000 0 0 0\n";
        assert_eq!(default_interface(routes), Some("eth0"));
        assert_eq!(default_interface(""), None);
    }

    #[test]
    fn only_a_wildcard_is_replaced() {
        let specific = "127.0.0.9:7400".parse().unwrap();
        assert_eq!(advertised_address(specific), specific);
        let advertised = advertised_address("0.0.0.0:7400".parse().unwrap());
        assert!(advertised.is_ipv4() && !advertised.ip().is_unspecified());
        assert_eq!(advertised.port(), 7400);
    }
}
