//! Tests of the crate through its public API.

mod catalog;
mod files;
mod graph;
mod initial;
mod placement;
mod reference;
mod shapes;
mod templates;
mod trial;

use kahn_network::{Format, Graph, Network, NetworkError};

fn parse(toml: &str) -> Result<(Network, Graph), NetworkError> {
    Network::parse(toml, Format::Toml, &shapes::registry())
}

/// Resolves processes written as in a file, and channels written as `from>to`, or as `from>to=1,2` with
/// initial tokens.
fn wired(processes: &str, channels: &str) -> Graph {
    let channels = channels.split_whitespace().map(|channel| {
        let (ends, initial) = channel.split_once('=').unwrap_or((channel, ""));
        let (from, to) = ends.split_once('>').unwrap();
        format!("[[channels]]\nfrom = '{from}'\nto = '{to}'\ninitial = [{initial}]\n")
    });
    parse(&format!("name = 'test'\n[processes]\n{processes}\n{}", channels.collect::<String>())).unwrap().1
}

#[track_caller]
fn assert_refused<T>(result: Result<T, NetworkError>, line: usize, expected: &str) {
    let error = result.err().unwrap_or_else(|| panic!("accepted, instead of: {expected}"));
    assert!(
        error.message.contains(expected) && error.line == Some(line),
        "{error}\nexpected: {line}: {expected}"
    );
}
