//! The pinned files of each release, and the two ways in which they change.
//!
//! ```text
//! golden/0.1.0/         written anew by KESTREL_BLESS=1, until it is released
//! golden/0.1.0.sealed   written once by KESTREL_BLESS=release: the hash of all those files
//! ```
//!
//! Only the directory of this build's own version is ever written, and not once it is sealed or
//! once `CHANGELOG.md` has a section for it.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kestrel_ledger::{Ledger, Options};
use kestrel_store::{Disk, SimDisk, backup::Manifest, snapshot};
use kestrel_types::{Executed, Height, codec};

use crate::{files, story};

const THIS_VERSION: &str = env!("CARGO_PKG_VERSION");
const BLESS: &str = "KESTREL_BLESS=1 cargo test --workspace --test golden --test vectors";

/// Contents by path.
pub(crate) type Files = BTreeMap<String, Vec<u8>>;

pub(crate) struct Release {
    version: String,
    is_sealed: bool,
    pub(crate) files: Files,
}

/// Checks each release, and adds to an error what should be done about it.
pub(crate) fn for_each_release(mut check: impl FnMut(&Release) -> Result<()>) -> Result<()> {
    static RELEASES: LazyLock<Result<Vec<Release>>> = LazyLock::new(|| {
        let repository = Repository(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        match env::var("KESTREL_BLESS").as_deref() {
            Ok("release") => repository.seal(THIS_VERSION)?,
            Ok(_) => repository.write(THIS_VERSION, &story::pin()?)?,
            Err(_) => {}
        }
        repository.releases(THIS_VERSION)
    });
    for release in RELEASES.as_ref().map_err(|error| anyhow!("{error:#}"))? {
        let version = &release.version;
        check(release).with_context(|| match release.is_sealed {
            true => format!("{version} is released, so this needs a new version: docs/versions.md"),
            false => format!("{version} is not released, so if the change is meant, run `{BLESS}`"),
        })?;
    }
    Ok(())
}

/// As [`for_each_release`], without the one release that reaches this build by `kestrel migrate`.
pub(crate) fn for_each_live_release(mut check: impl FnMut(&Release) -> Result<()>) -> Result<()> {
    for_each_release(|release| if release.is_format_1() { Ok(()) } else { check(release) })
}

impl Release {
    pub(crate) fn is_format_1(&self) -> bool {
        self.version == "0.1.0"
    }

    pub(crate) fn file(&self, name: &str) -> Result<&[u8]> {
        self.files.get(name).map(Vec::as_slice).with_context(|| format!("{name} is missing"))
    }

    pub(crate) fn lines(&self, name: &str) -> Result<std::str::Lines<'_>> {
        Ok(str::from_utf8(self.file(name)?)?.lines())
    }

    /// A copy of one of its directories.
    pub(crate) fn disk(&self, directory: &str) -> Result<SimDisk> {
        let disk = SimDisk::new();
        for (path, bytes) in &self.files {
            if let Some((_, name)) = path.split_once('/').filter(|path| path.0 == directory) {
                disk.replace(name, bytes)?;
            }
        }
        Ok(disk)
    }

    pub(crate) fn genesis(&self) -> Result<Ledger> {
        let (disk, name) = (self.disk("backup")?, snapshot::name(Height(0)));
        Ok(kestrel_node::load_snapshot(&disk, &name, Options::default())?.0)
    }

    /// Its blocks, with the results that it recorded.
    pub(crate) fn history(&self) -> Result<Vec<Arc<Executed>>> {
        let disk = self.disk("backup")?;
        let decode = |stored: kestrel_store::history::StoredBlock| {
            Ok(stored.decode().context("a block's results cannot be read")?.executed)
        };
        Manifest::read(&disk)?.blocks(&disk)?.map(|stored| decode(stored?)).collect()
    }
}

struct Repository(PathBuf);

impl Repository {
    fn directory(&self, version: &str) -> PathBuf {
        self.0.join("golden").join(version)
    }

    fn seal_file(&self, version: &str) -> PathBuf {
        self.directory(&format!("{version}.sealed"))
    }

    /// A section of the changelog that is still open says "unreleased" in its heading.
    fn is_in_changelog(&self, version: &str) -> bool {
        let changelog = fs::read_to_string(self.0.join("CHANGELOG.md")).unwrap_or_default();
        changelog.to_lowercase().lines().any(|line| {
            let mut words = line.split([' ', '[', ']']);
            line.starts_with("## ") && words.any(|it| it == version) && !line.contains("unreleased")
        })
    }

    fn write(&self, version: &str, files: &Files) -> Result<()> {
        if self.seal_file(version).exists() || self.is_in_changelog(version) {
            bail!("{version} is released, and its files never change: raise the version first");
        }
        let directory = self.directory(version);
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        for (name, bytes) in files {
            let path = directory.join(name);
            fs::create_dir_all(path.parent().expect("it is in the directory"))?;
            fs::write(path, bytes)?;
        }
        Ok(())
    }

    fn seal(&self, version: &str) -> Result<()> {
        ensure!(!self.seal_file(version).exists(), "{version} is sealed already");
        Ok(fs::write(self.seal_file(version), hash(&read_tree(&self.directory(version))?))?)
    }

    fn releases(&self, this_version: &str) -> Result<Vec<Release>> {
        let is_pinned = self.directory(this_version).exists();
        ensure!(is_pinned, "{this_version} has no golden files: run `{BLESS}`");
        let mut releases = Vec::new();
        for entry in fs::read_dir(self.0.join("golden"))? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                continue;
            }
            let version = entry.file_name().display().to_string();
            let files = read_tree(&entry.path())?;
            let seal = fs::read_to_string(self.seal_file(&version)).ok();
            match &seal {
                Some(seal) => ensure!(*seal == hash(&files), "the files of {version} were changed"),
                None => ensure!(
                    version == this_version && !self.is_in_changelog(&version),
                    "{version} was released without sealing its files: see docs/versions.md"
                ),
            }
            releases.push(Release { version, is_sealed: seal.is_some(), files });
        }
        Ok(releases)
    }
}

fn hash(files: &Files) -> String {
    format!("{}\n", blake3::hash(&codec::encode(files)))
}

fn read_tree(directory: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().display().to_string();
        if entry.file_type()?.is_dir() {
            files.extend(files::under(&name, read_tree(&entry.path())?));
        } else {
            files.insert(name, fs::read(entry.path())?);
        }
    }
    Ok(files)
}

#[test]
fn the_files_of_a_release_cannot_be_written_again_or_changed_unnoticed() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let repository = Repository(scratch.path().into());
    let files = |text: &str| Files::from([("backup/blocks".into(), text.into())]);
    let changelog = |text| fs::write(scratch.path().join("CHANGELOG.md"), text);
    changelog("## 0.1.0 (unreleased)")?;
    repository.write("0.1.0", &files("a draft"))?;
    repository.write("0.1.0", &files("the last draft"))?;
    assert_eq!(repository.releases("0.1.0")?[0].files, files("the last draft"));

    changelog("## [0.1.0] - 2027-01-01")?;
    assert!(repository.write("0.1.0", &files("too late")).is_err());
    assert!(repository.releases("0.1.0").is_err(), "it is not sealed");
    repository.seal("0.1.0")?;
    changelog("")?;
    assert!(repository.write("0.1.0", &files("too late")).is_err());
    repository.write("0.2.0", &files("the next"))?;
    assert_eq!(repository.releases("0.2.0")?.len(), 2);

    fs::write(repository.directory("0.1.0").join("backup/blocks"), "by hand")?;
    assert!(repository.seal("0.1.0").is_err() && repository.releases("0.2.0").is_err());
    Ok(())
}
