//! One place that holds a copy of the archive, and how many such places make the archive safe.

use std::{
    collections::BTreeSet,
    fmt, fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_store::{RealDisk, backup::MANIFEST};
use object_store::{
    ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum},
    local::LocalFileSystem,
    prefix::PrefixStore,
};

use super::calls::{Backend, Bucket, Doublings};

/// As many as the replicas that hold a transfer when it is acknowledged, so that any three may fail.
const DEVICES_MIN: usize = 4;

/// What a location's objects are stored on.
#[derive(Clone, Debug)]
pub enum Medium {
    /// An object store, which replicates what it has acknowledged.
    Replicated,
    /// An object store at this endpoint, which may be a single disk.
    Store(String),
    /// Whatever is mounted at this path at the time of asking.
    Directory(PathBuf),
    /// One device with this name.
    Device(String),
}

/// A directory, or a prefix in a bucket.
#[derive(Clone, Debug)]
pub struct Location {
    /// What the operator calls it.
    pub name: String,
    /// Its objects. A write must be durable once it returns.
    pub(super) store: Arc<dyn ObjectStore>,
    /// What they are stored on.
    pub medium: Medium,
    pub(super) backend: Arc<Backend>,
    pub(super) doublings: Arc<Doublings>,
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl Location {
    /// Opens `s3://BUCKET/PREFIX`, or a directory that exists. The `AWS_*` variables configure S3.
    pub fn open(name: &str) -> Result<Self> {
        match name.split_once("://") {
            Some(("s3", path)) => Self::bucket(path, AmazonS3Builder::from_env()),
            Some(_) => bail!("{name} is neither a directory nor s3://BUCKET/PREFIX"),
            None => {
                ensure!(Path::new(name).is_dir(), "there is no directory {name}");
                let store = Arc::new(LocalFileSystem::new_with_prefix(name)?.with_fsync(true));
                let backend = Arc::new(Backend::Directory(fs::canonicalize(name)?));
                let medium = Medium::Directory(name.into());
                Ok(Self { name: name.into(), store, medium, backend, doublings: Arc::default() })
            }
        }
    }

    /// As [`Self::open`], but first creates a directory that is absent, for its owner's eyes only.
    pub fn create(name: &str) -> Result<Self> {
        if !name.contains("://") {
            ensure!(
                Self::is_archive(name) || !Path::new(name).join(MANIFEST).exists(),
                "{name} holds a backup: an archive needs a directory of its own"
            );
            RealDisk::new(name)?;
        }
        Self::open(name)
    }

    /// Takes the operator's word that an object store replicates. It changes nothing for a directory.
    pub fn stated_to_replicate(self) -> Self {
        match self.medium {
            Medium::Store(_) => Self { medium: Medium::Replicated, ..self },
            _ => self,
        }
    }

    /// Whether `name` stands for an archive, as opposed to a backup.
    pub fn is_archive(name: &str) -> bool {
        name.contains("://") || Path::new(name).join(super::CLUSTER).is_dir()
    }

    /// Makes an object's name durable. Its writer may have been killed between the rename and that sync.
    pub(super) fn sync_name(&self, name: &str) -> io::Result<()> {
        let Medium::Directory(root) = &self.medium else { return Ok(()) };
        let mut directories = Path::new(name).ancestors().skip(1);
        directories.try_for_each(|it| fs::File::open(root.join(it))?.sync_all())
    }

    fn bucket(path: &str, builder: AmazonS3Builder) -> Result<Self> {
        let (name, (bucket, prefix)) =
            (format!("s3://{path}"), path.split_once('/').unwrap_or((path, "")));
        ensure!(!bucket.is_empty(), "{name} names no bucket");
        // Without any of these, the library would ask the cloud's instance-metadata address.
        let sources: [&[Key]; 5] = [
            &[Key::AccessKeyId, Key::SecretAccessKey],
            &[Key::WebIdentityTokenFile, Key::RoleArn],
            &[Key::ContainerCredentialsRelativeUri],
            &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
            &[Key::MetadataEndpoint],
        ];
        let is_set = |key| builder.get_config_value(key).is_some_and(|it| !it.is_empty());
        ensure!(
            sources.iter().any(|keys| keys.iter().all(is_set)),
            "there are no credentials for {name}: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
             or set AWS_METADATA_ENDPOINT to use this machine's role"
        );
        let endpoint =
            [Key::S3Endpoint, Key::Endpoint].iter().find_map(|it| builder.get_config_value(it));
        // Amazon keeps a directory bucket in one zone.
        let is_zonal = bucket.ends_with("--x-s3");
        let medium = match endpoint.filter(|it| !is_amazons(it)) {
            None if is_zonal => Medium::Store(bucket.into()),
            endpoint => endpoint.map_or(Medium::Replicated, Medium::Store),
        };
        #[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider();
        _ = provider.install_default();
        // The archiver retries by itself, and reports the error meanwhile.
        let retry_timeout = Duration::from_secs(30);
        let retry = RetryConfig { max_retries: 3, retry_timeout, ..RetryConfig::default() };
        // The library's limit covers a whole transfer, of whatever size. Those of `calls` take its place.
        let builder = builder.with_config(Key::Client(ClientConfigKey::Timeout), "1day");
        let builder = builder.with_bucket_name(bucket).with_retry(retry);
        let builder = if is_zonal { builder.with_s3_express(true) } else { builder };
        let build = |it: AmazonS3Builder| it.build().with_context(|| format!("cannot use {name}"));
        let with_checksums = build(builder.clone().with_checksum_algorithm(Checksum::SHA256))?;
        let client = build(builder)?;
        let store = Arc::new(PrefixStore::new(client.clone(), prefix));
        let backend = Arc::new(Backend::Bucket(Bucket {
            client,
            prefix: prefix.into(),
            is_sorted: !is_zonal,
            with_checksums: Arc::new(PrefixStore::new(with_checksums, prefix)),
            needs_checksums: false.into(),
        }));
        Ok(Self { name, store, medium, backend, doublings: Arc::default() })
    }
}

/// Whether this endpoint is Amazon's S3. Its customers' machines have names in the same domains.
fn is_amazons(endpoint: &str) -> bool {
    let host = endpoint.strip_prefix("https://").and_then(|it| it.split(['/', ':']).next());
    let labels = host.and_then(|it| it.trim_end_matches(".cn").strip_suffix(".amazonaws.com"));
    labels
        .is_some_and(|it| it.split('.').any(|it| ["s3", "s3-fips", "s3-accelerate"].contains(&it)))
}

/// Fails, with the reason, unless an object that these locations hold may leave the replicas.
pub(super) fn require_safe<'a>(holders: impl IntoIterator<Item = &'a Location>) -> Result<()> {
    let (mut seen, mut separate) = (BTreeSet::new(), 0);
    for location in holders {
        let devices = match &location.medium {
            Medium::Replicated => return Ok(()),
            Medium::Directory(path) => devices_under(path).unwrap_or_default(),
            Medium::Store(name) | Medium::Device(name) => [name.clone()].into(),
        };
        if !devices.is_empty() && seen.is_disjoint(&devices) {
            seen.extend(devices);
            separate += 1;
        }
    }
    ensure!(
        separate >= DEVICES_MIN,
        "this archive is a backup, and frees nothing on the replicas. That takes a store that replicates, or \
         sound copies on {DEVICES_MIN} separate devices, and it has {separate}. A store other than Amazon's \
         counts as one device, unless the archiver is given --store-replicates"
    );
    Ok(())
}

/// The disks that hold a directory. There are none if it is in memory.
#[cfg(target_os = "linux")]
fn devices_under(directory: &Path) -> io::Result<BTreeSet<String>> {
    use rustix::fs::{major, minor, statfs};
    const TMPFS: u32 = 0x0102_1994;
    const RAMFS: u32 = 0x8584_58f6;

    let (device, kind) = (fs::metadata(directory)?.dev(), statfs(directory)?.f_type as u32);
    let entry = PathBuf::from(format!("/sys/dev/block/{}:{}", major(device), minor(device)));
    match kind {
        TMPFS | RAMFS => Ok(BTreeSet::new()),
        _ if entry.exists() => disks_of(&entry),
        // Subvolumes of one pool and exports of one server have different numbers, and fail together.
        _ => Ok([format!("file systems of type {kind:x}")].into()),
    }
}

#[cfg(not(target_os = "linux"))]
fn devices_under(directory: &Path) -> io::Result<BTreeSet<String>> {
    Ok([fs::metadata(directory)?.dev().to_string()].into())
}

/// Follows a block device's entry in sysfs through partitions and logical volumes to whole disks.
#[cfg(target_os = "linux")]
fn disks_of(entry: &Path) -> io::Result<BTreeSet<String>> {
    let (entry, mut disks) = (fs::canonicalize(entry)?, BTreeSet::new());
    if entry.join("partition").exists() {
        return disks_of(&entry.join(".."));
    }
    for lower in fs::read_dir(entry.join("slaves")).into_iter().flatten() {
        disks.extend(disks_of(&lower?.path())?);
    }
    Ok(if disks.is_empty() { [entry.display().to_string()].into() } else { disks })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opening a bucket sends nothing, so this test reaches no address even if it fails.
    #[test]
    fn a_bucket_without_credentials_is_refused() {
        let open = |keys: &[Key]| {
            let builder = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
            let builder = keys.iter().fold(builder, |it, key| it.with_config(*key, "set"));
            Location::bucket("bucket/prefix", builder)
        };
        for keys in
            [&[][..], &[Key::AccessKeyId], &[Key::RoleArn], &[Key::ContainerAuthorizationTokenFile]]
        {
            assert!(open(keys).unwrap_err().to_string().contains("no credentials"), "{keys:?}");
        }
        let bucket = open(&[Key::AccessKeyId, Key::SecretAccessKey]).unwrap();
        assert!(require_safe([&bucket; 4]).unwrap_err().to_string().contains("it has 1."));
        require_safe([&bucket.stated_to_replicate()]).unwrap();
    }

    #[test]
    fn only_amazons_own_store_is_known_to_replicate() {
        for (endpoint, expected) in [
            ("https://s3.eu-central-1.amazonaws.com", true),
            ("https://ledger.s3.cn-north-1.amazonaws.com.cn:443/", true),
            ("https://ec2-192-0-2-1.compute-1.amazonaws.com", false),
            ("https://s3.amazonaws.com.example", false),
            ("https://store.example/s3.amazonaws.com", false),
        ] {
            assert_eq!(is_amazons(endpoint), expected, "{endpoint}");
        }
    }

    #[test]
    fn a_bucket_in_one_zone_counts_as_one_device() {
        let keys = AmazonS3Builder::new().with_access_key_id("a").with_secret_access_key("b");
        let is_safe = |path| require_safe([&Location::bucket(path, keys.clone()).unwrap()]).is_ok();
        assert!(is_safe("ledger/a") && !is_safe("ledger--use1-az4--x-s3/a"));
    }

    #[test]
    fn only_four_separate_devices_are_safe() {
        let home = tempfile::tempdir().unwrap();
        let create = |name| Location::create(home.path().join(name).to_str().unwrap()).unwrap();
        let together = require_safe(&["a", "b", "c", "d"].map(create)).unwrap_err();
        assert!(together.to_string().contains("frees nothing"));
        let on = |name| Location { medium: Medium::Device(String::from(name)), ..create(name) };
        assert!(require_safe(&["a", "b", "c", "c"].map(on)).is_err());
        require_safe(&["a", "b", "c", "d"].map(on)).unwrap();
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn memory_is_no_device_and_a_volume_on_a_partition_is_its_disk() -> io::Result<()> {
        assert!(devices_under(tempfile::tempdir_in("/dev/shm")?.path())?.is_empty());
        let sysfs = tempfile::tempdir()?;
        let at = |path| sysfs.path().join(path);
        fs::create_dir_all(at("sda/sda1"))?;
        fs::write(at("sda/sda1/partition"), "1")?;
        fs::create_dir_all(at("dm-0/slaves"))?;
        std::os::unix::fs::symlink(at("sda/sda1"), at("dm-0/slaves/sda1"))?;
        assert_eq!(disks_of(&at("dm-0"))?, disks_of(&at("sda"))?);
        Ok(())
    }
}
