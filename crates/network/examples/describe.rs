//! Prints what the library knows of the general-purpose kinds, or of a network file.
//!
//! `cargo run -p kahn-network --example describe (kinds | schema | json FILE | dot FILE)`

use anyhow::{Result, bail};
use kahn_network::{Network, Stages, catalog};

fn main() -> Result<()> {
    let registry = kahn_kinds::registry();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["kinds"] => registry.iter().for_each(|entry| println!("{}", catalog::describe(entry))),
        ["schema"] => println!("{:#}", catalog::json_schema(&registry)),
        ["json", file] => println!("{}", Network::load(file, &registry)?.to_json()),
        ["dot", file] => {
            let (_, graph) = Network::load_resolved(file, &registry)?;
            print!("{}", Stages::folded(&graph).to_dot(&graph));
        }
        _ => bail!("usage: describe (kinds | schema | json FILE | dot FILE)"),
    }
    Ok(())
}
