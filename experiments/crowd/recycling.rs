//! An allocator's front, which gives a thread back the small blocks that it has freed last.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

const STEP_BYTES: usize = 16;
const CLASSES: usize = 64;
const KEPT_MAX: usize = 64;

/// See the [module](self).
pub struct Recycling<A>(pub A);

struct Stack {
    top: Cell<*mut u8>,
    len: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), len: Cell::new(0) } }; CLASSES] };
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / STEP_BYTES;
    (class < CLASSES && layout.align() <= STEP_BYTES).then_some(class)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP_BYTES, STEP_BYTES).unwrap()
}

#[expect(unsafe_code, reason = "an allocator")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else { return unsafe { self.0.alloc(layout) } };
        STACKS.with(|stacks| {
            let Stack { top, len } = &stacks[class];
            let block = top.get();
            if block.is_null() {
                return unsafe { self.0.alloc(layout_of(class)) };
            }
            top.set(unsafe { block.cast::<*mut u8>().read() });
            len.set(len.get() - 1);
            block
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = class_of(layout) else { return unsafe { self.0.dealloc(block, layout) } };
        STACKS.with(|stacks| {
            let Stack { top, len } = &stacks[class];
            if len.get() >= KEPT_MAX {
                return unsafe { self.0.dealloc(block, layout_of(class)) };
            }
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            len.set(len.get() + 1);
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if class_of(layout).is_none() {
            return unsafe { self.0.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (class_of(layout), class_of(wanted)) {
            (None, None) => unsafe { self.0.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
