//! The memory that a process's next wake-up will use.
//!
//! By then none of it is cached. A cache line costs about 150 ns when the code misses it, and about 8 ns in a batch of
//! prefetches (journal/decisions/working-set.md). So a driver lists the addresses before it waits, while the pointers are
//! still cached, and prefetches them when it wakes. An inexact list costs time and changes no result.

use std::ops::Range;

use arrayvec::ArrayVec;

/// Address ranges, in the order in which they are to be prefetched. They are never dereferenced.
#[derive(Debug, Default)]
pub struct WorkingSet(ArrayVec<Range<usize>, 48>);

impl WorkingSet {
    /// Bounds the cost of a large value, such as a law's state. The processor's own prefetcher follows a longer scan.
    const MAX_RANGE_BYTES: usize = 16 << 10;

    /// Adds `byte_count` bytes from `address`, unless the list is full.
    #[inline]
    pub fn add_range(&mut self, address: usize, byte_count: usize) {
        if byte_count > 0 {
            let _ = self.0.try_push(address..address + byte_count.min(Self::MAX_RANGE_BYTES));
        }
    }

    /// Adds the bytes of `value` itself, without what it points to.
    #[inline]
    pub fn add_value<T: ?Sized>(&mut self, value: &T) {
        self.add_range(get_address(value), size_of_val(value));
    }

    /// Adds `value` without its field `excluded`.
    #[inline]
    pub fn add_other_fields<T, F>(&mut self, value: &T, excluded: &F) {
        let (start, excluded_end) = (get_address(value), get_address(excluded) + size_of::<F>());
        self.add_range(start, get_address(excluded).saturating_sub(start));
        self.add_range(excluded_end, (start + size_of::<T>()).saturating_sub(excluded_end));
    }

    /// Adds the memory for the first `element_count` elements of `buffer`, as far as it is allocated.
    #[inline]
    pub fn add_buffer<T>(&mut self, buffer: &Vec<T>, element_count: usize) {
        self.add_range(buffer.as_ptr().addr(), element_count.min(buffer.capacity()) * size_of::<T>());
    }

    pub fn clear_ranges(&mut self) {
        self.0.clear();
    }

    pub fn get_ranges(&self) -> &[Range<usize>] {
        &self.0
    }
}

fn get_address<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_omit_an_excluded_field_and_unallocated_elements() {
        let (mut set, words, buffer) = (WorkingSet::default(), [0_u64; 8], vec![0_u32; 4]);
        set.add_other_fields(&words, &words[2]);
        set.add_other_fields(&words, &words[0]);
        set.add_buffer(&buffer, 100);
        set.add_buffer(&Vec::<u32>::new(), 100);
        let (start, buffer_start) = (get_address(&words), buffer.as_ptr().addr());
        let expected =
            [start..start + 16, start + 24..start + 64, start + 8..start + 64, buffer_start..buffer_start + 16];
        assert_eq!(set.get_ranges(), expected);
    }

    #[test]
    fn count_and_size_of_the_ranges_are_bounded() {
        let mut set = WorkingSet::default();
        (0..1000).for_each(|_| set.add_range(0, 1 << 30));
        assert_eq!(set.get_ranges(), vec![0..WorkingSet::MAX_RANGE_BYTES; set.0.capacity()]);
    }
}
