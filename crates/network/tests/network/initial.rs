use std::marker::PhantomData;

use kahn_network::{Format, Network, NetworkError, reference};
use kahn_process::prelude::*;

use crate::assert_refused;

/// Writes no tokens, of type `T`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(bound = "")]
#[schemars(bound = "", rename = "Empty")]
struct Empty<T> {
    #[serde(skip)]
    element: PhantomData<T>,
}

impl<T: Element> Kind for Empty<T> {
    const NAME: &str = T::TYPE;
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(Out::<T>::new(0, "out"), Size::Exactly(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        reads.end()
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        Ok(())
    }
}

/// What a sink saves of these initial values, on a channel whose type has come through a fork.
fn saved(element: &str, values: &str) -> Result<Vec<u8>, NetworkError> {
    let mut registry = kahn_kinds::registry();
    registry.add::<Empty<f64>>().add::<Empty<i64>>().add::<Empty<u64>>().add::<Empty<f32>>();
    let text = format!(
        "name = 'x'
        channels = [{{ from = 'a', to = 'f' }}, {{ from = 'f', to = 'o', initial = [{values}] }}]
        processes = {{ a.kind = '{element}', f.kind = 'fork', o.kind = 'sink' }}"
    );
    // A worker gets the network as JSON.
    let graph = Network::from_json(&Network::parse(&text, Format::Toml, &registry)?.0.to_json())?
        .resolve(&registry)?;
    Ok(reference::run(&graph, &registry, &Default::default()).unwrap().sinks["o"].bytes.clone())
}

#[test]
fn initial_values_take_the_type_of_their_channel() {
    assert_eq!(
        saved("f64", "1000, -0.5, 1e18").unwrap(),
        [1000.0, -0.5, 1e18].map(f64::to_le_bytes).concat()
    );
    assert_eq!(saved("i64", "-3").unwrap(), (-3i64).to_le_bytes());
    assert_eq!(saved("u64", "1000").unwrap(), 1000u64.to_le_bytes());
    assert_eq!(saved("f32", "0").unwrap(), [0; 8]);
}

#[test]
fn a_value_that_the_type_cannot_hold_is_refused() {
    assert_refused(saved("f64", &1f64.to_bits().to_string()), 2, "not their bits");
    assert_refused(saved("u64", "-1"), 2, "whole numbers from 0");
    assert_refused(saved("i64", "0.5"), 2, "whole numbers from -2^63");
    assert_refused(saved("f32", "1000"), 2, "of type `f32`");
}
