//! Indexes within one shard.

index_vec::define_index_type! {
    /// A process, by its place in the shard's plan.
    pub(crate) struct ProcessIndex = u32;
    DISABLE_MAX_INDEX_CHECK = true;
}

index_vec::define_index_type! {
    /// A queue, by its place in the shard's plan.
    pub(crate) struct QueueIndex = u32;
    DISABLE_MAX_INDEX_CHECK = true;
}
