//! Copying to memory that is not in the cache, and that only the disk will read.

/// Like `copy_from_slice`, but it doesn't first read the lines that it overwrites.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub fn copy_uncached(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    const LINE: usize = 64;

    assert_eq!(to.len(), from.len());
    let start = (to.as_ptr().addr().wrapping_neg() % LINE).min(to.len());
    let end = start + (to.len() - start) / LINE * LINE;
    to[..start].copy_from_slice(&from[..start]);
    to[end..].copy_from_slice(&from[end..]);
    let (to, from) = (to.as_mut_ptr(), from.as_ptr());
    // SAFETY: both slices have `start..end`, which is whole aligned lines of `to`. Every x86-64 has SSE2, and the fence
    // comes before any other use of those lines.
    unsafe {
        for at in (start..end).step_by(size_of::<__m128i>()) {
            _mm_stream_si128(to.add(at).cast(), _mm_loadu_si128(from.add(at).cast()));
        }
        _mm_sfence();
    }
}

/// Other processors notice by themselves that whole lines are overwritten.
#[cfg(not(target_arch = "x86_64"))]
pub fn copy_uncached(to: &mut [u8], from: &[u8]) {
    to.copy_from_slice(from);
}

#[test]
fn it_copies_at_any_alignment_and_no_further() {
    let from = Vec::from_iter((1..=255).cycle().take(300));
    for (start, length) in (0..64).flat_map(|start| (0..300).map(move |length| (start, length))) {
        let mut to = [0; 400];
        copy_uncached(&mut to[start..start + length], &from[..length]);
        assert_eq!(to[..], [&[0; 400][..start], &from[..length], &[0; 400][start + length..]].concat());
    }
}
