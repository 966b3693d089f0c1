//! Bytes that wait for their turn at the store, in bundles from which objects of any size can be made, oldest first.

use std::collections::VecDeque;

use super::window::LEAST_BYTES;

/// Bytes for the store, and the memory that is charged for them.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub bytes: u64,
    pub charged: u64,
}

impl Size {
    fn add(&mut self, other: Self) {
        (self.bytes, self.charged) = (self.bytes + other.bytes, self.charged + other.charged);
    }

    fn reaches(self, limit: Self) -> bool {
        self.bytes >= limit.bytes || self.charged >= limit.charged
    }
}

#[derive(Default)]
pub(super) struct Unsent<Bundle> {
    bundles: VecDeque<(Size, Bundle)>,
    pub charged: u64,
}

impl<Bundle: Default> Unsent<Bundle> {
    /// In bundles.
    pub fn len(&self) -> usize {
        self.bundles.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Bundle> {
        self.bundles.iter().map(|(_, bundle)| bundle)
    }

    /// The bundle that takes so much more. An object is full when `full` bytes are charged for it.
    pub fn grow(&mut self, size: Size, full: u64) -> &mut Bundle {
        if self
            .bundles
            .back()
            .is_none_or(|(last, _)| last.reaches(Size { bytes: LEAST_BYTES, charged: full }))
        {
            self.bundles.push_back(Default::default());
        }
        let (last, bundle) = self.bundles.back_mut().expect("there is one");
        last.add(size);
        self.charged += size.charged;
        bundle
    }

    /// The oldest bundles, until they reach either limit.
    pub fn take(&mut self, limit: Size) -> Vec<Bundle> {
        let (mut total, mut taken) = (Size::default(), vec![]);
        while let Some((size, bundle)) =
            self.bundles.pop_front_if(|_| taken.is_empty() || !total.reaches(limit))
        {
            total.add(size);
            taken.push(bundle);
        }
        self.charged -= total.charged;
        taken
    }
}
