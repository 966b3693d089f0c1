//! The sizes and types of tokens, carried through the processes that pass them on.

use std::collections::BinaryHeap;

use kahn_process::engine::TokenSizes;
use kahn_process::{Element, Role, Size};

use super::Resolver;
use crate::NetworkError;
use crate::builder::types_match;

/// What is known of some tokens. Each field is `None` until a token is known to come.
#[derive(Clone, Copy, Default, PartialEq)]
struct Flow {
    sizes: Option<TokenSizes>,
    element: Option<&'static str>,
}

impl Flow {
    fn new(largest: usize, uniform: bool, element: Option<&'static str>) -> Self {
        Self { sizes: Some(TokenSizes { largest: largest as u32, uniform }), element }
    }

    /// Takes in other tokens, and returns whether that changed anything.
    fn widen(&mut self, other: Flow) -> bool {
        let before = *self;
        self.sizes = [self.sizes, other.sizes].into_iter().flatten().reduce(|left, right| TokenSizes {
            largest: left.largest.max(right.largest),
            uniform: left.uniform && left == right,
        });
        let elements = [self.element, other.element].into_iter().flatten();
        self.element = elements.reduce(|left, right| if left == right { left } else { u8::TYPE });
        *self != before
    }

    /// A loop that nothing enters carries no tokens, so any size will do.
    fn sizes(self) -> TokenSizes {
        self.sizes.unwrap_or(TokenSizes { largest: 8, uniform: true })
    }
}

pub(super) struct Flows {
    channels: Vec<Flow>,
    /// By process, then by declared output.
    outputs: Vec<Vec<Flow>>,
}

impl Flows {
    pub(super) fn channel(&self, channel: usize) -> TokenSizes {
        self.channels[channel].sizes()
    }

    /// The type of its tokens, unless it carries plain bytes or several types.
    pub(super) fn element(&self, channel: usize) -> Option<&'static str> {
        self.channels[channel].element.filter(|&element| element != u8::TYPE)
    }

    pub(super) fn saved(&self, sink: usize) -> TokenSizes {
        self.outputs[sink][0].sizes()
    }
}

impl Resolver<'_> {
    /// Finds the least flows that agree with every declaration, and checks their types.
    pub(super) fn propagate(&self) -> Result<Flows, NetworkError> {
        let mut outputs: Vec<Vec<Flow>> = Vec::with_capacity(self.declarations.len());
        for declaration in &self.declarations {
            let flows = declaration.outputs.iter().map(|output| match (output.size, declaration.role) {
                (Size::Exactly(bytes), _) => Flow::new(bytes, true, Some(output.element)),
                (Size::AtMost(bytes), _) => Flow::new(bytes, false, Some(output.element)),
                (_, Role::Live { token_bytes }) => Flow::new(token_bytes, true, Some(output.element)),
                _ => Flow { sizes: None, element: Some(output.element).filter(|&name| name != u8::TYPE) },
            });
            outputs.push(flows.collect());
        }
        let mut channels: Vec<_> =
            self.wires.iter().map(|wire| outputs[wire.from.process][wire.from.declared]).collect();
        for (flow, spec) in channels.iter_mut().zip(&self.network.channels) {
            if !spec.initial.is_empty() {
                flow.widen(Flow::new(size_of::<u64>(), true, None));
            }
        }

        // The largest tokens go first, so that a flow takes its final size at once, and not a little at a time.
        let entry = |channel: usize, flow: Flow| (flow.sizes.map(|sizes| sizes.largest), channel);
        let mut changed: BinaryHeap<_> =
            (0..).zip(&channels).map(|(channel, &flow)| entry(channel, flow)).collect();
        while let Some((_, channel)) = changed.pop() {
            let to = self.wires[channel].to;
            for (output, flow) in self.declarations[to.process].outputs.iter().zip(&mut outputs[to.process]) {
                // An output that names its own type takes only the sizes.
                let element = channels[channel].element.filter(|_| output.element == u8::TYPE);
                if matches!(output.size, Size::LikeInputs { first } if first <= to.number)
                    && flow.widen(Flow { element, ..channels[channel] })
                {
                    let row =
                        self.outputs[to.process].iter().skip(output.first).take(output.row.unwrap_or(1));
                    for &next in row {
                        if channels[next].widen(*flow) {
                            changed.push(entry(next, channels[next]));
                        }
                    }
                }
            }
        }

        for (channel, wire) in self.wires.iter().enumerate() {
            let read = self.declarations[wire.to.process].inputs[wire.to.declared].element;
            if let Some(written) = channels[channel].element.filter(|written| !types_match(written, read)) {
                let reader = &self.network.processes[wire.to.process].name;
                let message = format!(
                    "it carries tokens of type `{written}`, but input {} of `{reader}` reads `{read}`; \
                     check the ports, or put a stage that converts between them",
                    wire.to.number
                );
                return Err(self.network.channel_error(channel, "to", message));
            }
        }
        Ok(Flows { channels, outputs })
    }
}
