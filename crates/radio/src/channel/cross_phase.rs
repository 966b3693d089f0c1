//! Holds the phase between the polarisations, which an unpolarised sky model cannot show.

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::estimates::{Estimates, JUMP};
use crate::median;

/// An antenna's X gain times the conjugate of its Y gain, and the variance of that phase. Zeros if it has none.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Cross {
    product: Complex32,
    variance: f32,
}

impl Element for Cross {
    const TYPE: &'static str = "cross";
}

/// What each antenna had when its gains were first good, or when it was last seen to have moved. Measuring from there,
/// and not from the last fit, keeps both noise and one antenna's slow drift from adding up.
#[derive(Default, Serialize, Deserialize)]
pub struct CrossPhase(Token<Cross>);

impl CrossPhase {
    /// Turns Y so that the antennas which agree with each other keep their mean phase from X.
    pub fn hold(&mut self, x: &Estimates, y: &mut Estimates) {
        let cross = |(x, of_x): (Complex32, f32), (y, of_y): (Complex32, f32)| Cross {
            product: x * y.conj(),
            variance: of_x.midpoint(of_y),
        };
        let now = Vec::from_iter(x.good_gains().zip(y.good_gains()).map(|(x, y)| Some(cross(x?, y?))));
        if self.0.is_empty() {
            self.0 = Token::repeat_with(now.len(), Cross::zeroed);
        }
        let moved = |(now, then): (&Option<Cross>, &Cross)| {
            let now = now.filter(|_| then.variance > 0.0)?;
            let change = now.product * then.product.conj();
            Some((libm::atan2f(change.im, change.re), now.variance + then.variance))
        };
        let mut moves = Vec::from_iter(now.iter().zip(self.0.iter()).map(moved));
        let usual = median(&mut Vec::from_iter(moves.iter().flatten().map(|it| it.0))).unwrap_or_default();
        for own in &mut moves {
            own.take_if(|&mut (angle, variance)| (angle - usual) * (angle - usual) > JUMP * variance);
        }
        let steady = Vec::from_iter(moves.iter().flatten().map(|it| it.0));
        let (sin, cos) = libm::sincosf(steady.iter().sum::<f32>() / steady.len().max(1) as f32);
        y.turn(Complex32::new(cos, sin));
        for ((then, now), steady) in self.0.make_mut().iter_mut().zip(now).zip(moves) {
            if let Some(now) = now.filter(|_| steady.is_none()) {
                *then = Cross { product: now.product * Complex32::new(cos, -sin), ..now };
            }
        }
    }
}
