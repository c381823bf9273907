//! A runtime for one part of the benchmark, whose CPU time can be told by its threads' name.

use std::{io, ops::Deref};

use tokio::runtime::{Builder, Handle, Runtime};

/// Its tasks stop when it is dropped, which may be inside another runtime.
pub(super) struct Threads(Option<Runtime>);

impl Threads {
    pub(super) fn start(name: &str, count: usize) -> io::Result<Self> {
        Self::of(Builder::new_multi_thread().worker_threads(count).thread_name(name))
    }

    pub(super) fn of(builder: &mut Builder) -> io::Result<Self> {
        Ok(Self(Some(builder.enable_all().build()?)))
    }
}

impl Deref for Threads {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only on drop").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
