//! The calls to one location, and their time limits.
//!
//! A location that hangs must fail, so that the others go on, but one that is slow must not. So each limit covers one
//! step of a fixed size: a page of a listing, or a piece of a download. An upload shows no progress, so its limit grows.

use std::{
    collections::BTreeSet,
    fs, io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{
    Error, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::{task::spawn_blocking, time::error::Elapsed};

use super::Location;

/// Idle packs must not wait long for a bucket that hangs, since they hold up the other copies.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(30);
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(120);
/// At first an upload has a further second for each so many bytes, up to the second figure.
const UPLOAD_BYTES_PER_SECOND: usize = 128 << 10;
const UPLOAD_SECONDS_MAX: usize = 90;
/// That time can double so often. Five packs then need 100 kbit/s.
const DOUBLINGS_MAX: u32 = 6;
/// A step of a directory's listing reads so many names, as a bucket's page does.
const PAGE_NAMES: usize = 1000;

/// A call to a location failed. That may pass, or be a bad sector that never does.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {0}: {1}")]
pub struct Unusable(String, String);

/// An upload ran out of time although the location answers. The next attempt has more.
#[derive(Debug, thiserror::Error)]
#[error("the line is slow, so the next upload gets more time")]
pub(crate) struct SlowLine;

/// What a location needs beyond [`ObjectStore`], which lists a directory only as a whole.
#[derive(Debug)]
pub(super) enum Backend {
    Directory(PathBuf),
    Bucket(Bucket),
}

#[derive(Debug)]
pub(super) struct Bucket {
    pub(super) client: AmazonS3,
    pub(super) prefix: Path,
    /// Amazon's directory buckets list in no order, and cannot begin at a name.
    pub(super) is_sorted: bool,
    /// The same objects, put with a checksum. Object Lock demands one, and some other stores refuse it.
    pub(super) with_checksums: Arc<dyn ObjectStore>,
    pub(super) needs_checksums: AtomicBool,
}

/// How often the time for an upload has been doubled.
#[derive(Debug, Default)]
pub(super) struct Doublings(AtomicU32);

/// The part of a directory that is wanted. A listing may hold more.
#[derive(Clone, Copy)]
pub(super) struct Part<'a> {
    /// It begins above this name.
    pub(super) after: &'a str,
    /// It ends with the first object, in the order of their names, for which this holds.
    pub(super) is_last: &'a dyn Fn(&str) -> bool,
}

impl Part<'_> {
    pub(super) const ALL: Self = Self { after: "", is_last: &|_| false };
}

/// What one location holds in a directory.
#[derive(Default)]
pub(super) struct Entries {
    /// With their sizes.
    pub(super) objects: Vec<(String, u64)>,
    pub(super) directories: BTreeSet<String>,
}

/// Other programs leave files too.
fn is_object(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, hash)| hash.len() == 32 && !hash.contains('/'))
}

impl Location {
    fn timeout(&self) -> Duration {
        match *self.backend {
            Backend::Directory(_) => DIRECTORY_TIMEOUT,
            Backend::Bucket(_) => BUCKET_TIMEOUT,
        }
    }

    async fn step<T, E>(&self, step: impl Future<Output = Result<T, E>>) -> Result<T>
    where
        anyhow::Error: From<E>,
    {
        Ok(tokio::time::timeout(self.timeout(), step).await??)
    }

    /// The library's errors already quote their causes.
    fn unusable(&self, error: &anyhow::Error) -> anyhow::Error {
        Unusable(self.to_string(), error.to_string()).into()
    }

    /// Returns `None` if the object is absent.
    pub(super) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let error = match self.download(name).await {
            Ok(bytes) => return Ok(Some(bytes)),
            Err(error) => error,
        };
        let is_absent = match error.downcast_ref() {
            Some(Error::NotFound { .. }) => true,
            // S3 denies that an object is absent to whoever may list only a prefix.
            Some(Error::PermissionDenied { .. }) => !self.lists(name).await?,
            _ => false,
        };
        if is_absent { Ok(None) } else { Err(self.unusable(&error)) }
    }

    /// A part of an object, which nothing has checked.
    pub(super) async fn get_range(&self, name: &str, range: std::ops::Range<u64>) -> Result<Bytes> {
        self.step(self.store.get_range(&name.into(), range)).await
    }

    async fn download(&self, name: &str) -> Result<Bytes> {
        let mut pieces = self.step(self.store.get(&name.into())).await?.into_stream();
        let mut bytes = Vec::new();
        while let Some(piece) = self.step(pieces.try_next()).await? {
            bytes.extend_from_slice(&piece);
        }
        Ok(bytes.into())
    }

    /// Makes a small call, which shows that the location answers, and says whether it holds an archive.
    pub(crate) fn ping(&self) -> Result<bool> {
        crate::RUNTIME
            .block_on(self.list(super::CLUSTER, Part::ALL))
            .map(|it| !it.objects.is_empty())
    }

    async fn lists(&self, name: &str) -> Result<bool> {
        let (directory, _) = name.rsplit_once('/').unwrap_or_default();
        let part = Part { after: &name[..name.len() - 1], is_last: &|it| it >= name };
        Ok(self.list(directory, part).await?.objects.iter().any(|it| it.0 == name))
    }

    /// The caller must read the object back, since success may also mean that one of this name was there.
    pub(super) async fn put(&self, name: &str, bytes: &Bytes) -> Result<()> {
        let doublings = self.doublings.0.load(Relaxed);
        let seconds = (bytes.len() / UPLOAD_BYTES_PER_SECOND).min(UPLOAD_SECONDS_MAX) as u64;
        let limit = self.timeout() + Duration::from_secs(seconds << doublings);
        let put =
            async { anyhow::Ok(tokio::time::timeout(limit, self.upload(name, bytes)).await??) };
        let Err(error) = put.await else { return Ok(()) };
        if error.is::<Elapsed>() && seconds > 0 {
            match self.lists(name).await {
                Ok(_) if doublings < DOUBLINGS_MAX => {
                    self.doublings.0.fetch_max(doublings + 1, Relaxed);
                    return Err(self.unusable(&error).context(SlowLine));
                }
                _ => self.doublings.0.store(0, Relaxed),
            }
        }
        Err(self.unusable(&error))
    }

    async fn upload(&self, name: &str, bytes: &Bytes) -> Result<(), Error> {
        let path = Path::from(name);
        let put = async |store: &Arc<dyn ObjectStore>| store.put(&path, bytes.clone().into()).await;
        let Backend::Bucket(bucket) = &*self.backend else {
            return put(&self.store).await.map(drop);
        };
        let has_checksum = bucket.needs_checksums.load(Relaxed);
        let mut result = put(if has_checksum { &bucket.with_checksums } else { &self.store }).await;
        // The library gives this status only as text.
        if !has_checksum
            && result.as_ref().is_err_and(|it| it.to_string().contains("400 Bad Request"))
        {
            result = put(&bucket.with_checksums).await;
            bucket.needs_checksums.fetch_or(result.is_ok(), Relaxed);
        }
        match result {
            // A write-once bucket refuses to replace an object, even with the same bytes.
            Err(
                Error::PermissionDenied { .. }
                | Error::AlreadyExists { .. }
                | Error::Precondition { .. },
            ) if self.download(name).await.is_ok_and(|held| held == bytes) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Moves an object, if it is there.
    pub(super) async fn rename(&self, from: &str, to: &str) -> Result<()> {
        match self.step(self.store.rename(&from.into(), &to.into())).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => Ok(()),
            Err(error) if self.lists(from).await? => Err(self.unusable(&error)),
            _ => Ok(()),
        }
    }

    /// Deletes a file. A bucket keeps the object, since it may forbid that, and can be listed in part.
    pub(super) async fn tidy(&self, name: &str) {
        if let Backend::Directory(_) = *self.backend {
            _ = self.step(self.store.delete(&name.into())).await;
        }
    }

    pub(super) async fn list(&self, directory: &str, part: Part<'_>) -> Result<Entries> {
        let entries = match &*self.backend {
            Backend::Directory(root) => self.list_files(root, directory, part).await,
            Backend::Bucket(bucket) => self.list_pages(bucket, directory, part).await,
        };
        entries.map_err(|error| self.unusable(&error))
    }

    async fn list_pages(
        &self,
        bucket: &Bucket,
        directory: &str,
        part: Part<'_>,
    ) -> Result<Entries> {
        let root = if bucket.prefix.as_ref().is_empty() {
            String::new()
        } else {
            format!("{}/", bucket.prefix)
        };
        let prefix = format!("{root}{directory}/");
        let name_of = |path: &Path| path.as_ref().strip_prefix(&root).map(str::to_owned);
        let mut options = PaginatedListOptions {
            offset: (bucket.is_sorted && !part.after.is_empty()).then(|| root.clone() + part.after),
            delimiter: Some("/".into()),
            ..Default::default()
        };
        let mut entries = Entries::default();
        loop {
            let page =
                self.step(bucket.client.list_paginated(Some(&prefix), options.clone())).await?;
            let seen = entries.objects.len();
            let objects =
                page.result.objects.iter().filter_map(|it| Some((name_of(&it.location)?, it.size)));
            entries.objects.extend(objects.filter(|it| is_object(&it.0) && *it.0 > *part.after));
            entries.directories.extend(page.result.common_prefixes.iter().filter_map(name_of));
            let has_last = entries.objects[seen..].iter().any(|it| (part.is_last)(&it.0));
            let token = page.page_token.filter(|it| !it.is_empty());
            if token.is_none() || has_last && bucket.is_sorted && entries.objects.is_sorted() {
                return Ok(entries);
            }
            ensure!(token != options.page_token, "its listing of {directory} repeats a page");
            options.page_token = token;
        }
    }

    /// A file system gives names only all together, but cheaply. Only those that are wanted are looked at.
    async fn list_files(
        &self,
        root: &std::path::Path,
        directory: &str,
        part: Part<'_>,
    ) -> Result<Entries> {
        let (path, mut entries, mut names) = (root.join(directory), Entries::default(), Vec::new());
        let Some(mut reader) = self.on_disk(move || unless_absent(fs::read_dir(path))).await?
        else {
            return Ok(entries);
        };
        loop {
            let page: Vec<_>;
            (page, reader) = self
                .on_disk(move || {
                    let page = reader.by_ref().take(PAGE_NAMES).map(|it| Ok(it?.file_name()));
                    Ok((page.collect::<io::Result<_>>()?, reader))
                })
                .await?;
            let found = page.iter().filter_map(|it| Some(format!("{directory}/{}", it.to_str()?)));
            names.extend(found.filter(|it| **it > *part.after));
            if page.len() < PAGE_NAMES {
                break;
            }
        }
        names.sort_unstable();
        let runs = names.split_inclusive(|it| is_object(it) && (part.is_last)(it));
        for page in runs.flat_map(|it| it.chunks(PAGE_NAMES)) {
            let paths = Vec::from_iter(page.iter().map(|it| root.join(it)));
            let look = move || paths.iter().map(|it| unless_absent(fs::metadata(it))).collect();
            let found: Vec<_> = self.on_disk(look).await?;
            for (name, found) in page.iter().zip(found) {
                match found {
                    Some(it) if it.is_dir() => _ = entries.directories.insert(name.clone()),
                    Some(it) if is_object(name) => {
                        entries.objects.push((name.clone(), it.len()));
                        if (part.is_last)(name) {
                            return Ok(entries);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(entries)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        Ok(self.step(spawn_blocking(work)).await??)
    }
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    fn slow(home: &tempfile::TempDir, config: ThrottleConfig) -> Result<Location> {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        Ok(Location { store, ..Location::open(home.path().to_str().unwrap())? })
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_upload_gets_the_time_that_it_needs_and_a_small_one_does_not() -> Result<()> {
        let (home, wait_put_per_call) = (tempfile::tempdir()?, Duration::from_secs(700));
        let location = slow(&home, ThrottleConfig { wait_put_per_call, ..Default::default() })?;
        let pack = Bytes::from(vec![7; 16 << 20]);
        for _ in 0..3 {
            assert!(location.put("a/b", &pack).await.unwrap_err().is::<SlowLine>());
        }
        location.put("a/b", &pack).await?;
        assert!(location.get("a/b").await? == Some(pack));

        let begun = tokio::time::Instant::now();
        assert!(!location.put("a/c", &"idle".into()).await.unwrap_err().is::<SlowLine>());
        assert_eq!(begun.elapsed(), DIRECTORY_TIMEOUT);
        Ok(())
    }
}
