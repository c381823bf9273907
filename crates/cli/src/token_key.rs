//! The file of a signing key that stays in a PKCS#11 token. It says where the key is, and holds its bearer key.

use std::{
    env,
    io::{self, IsTerminal},
    path::{self, Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_client::{Key, Sign};
use kestrel_pkcs11::{Location, Pin, TokenKey};
use kestrel_types::{Identity, MemberKey, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{key::new_key, output::note};

#[derive(clap::Args)]
#[command(next_help_heading = "A key in a PKCS#11 token")]
pub(crate) struct TokenArgs {
    /// The vendor's library. The key is then made in the token, and the file only says where it is.
    #[arg(long, value_name = "FILE", requires = "token")]
    module: Option<PathBuf>,
    /// The token's label.
    #[arg(long, value_name = "LABEL", requires = "module")]
    token: Option<String>,
    /// The key's label. An Ed25519 key that has it already is used [default: kestrel-MEMBER-ID]
    #[arg(long, value_name = "LABEL", requires = "module")]
    label: Option<String>,
    /// The file that holds the PIN, now and whenever the key signs [default: KESTREL_PIN_FILE, or else it is asked for]
    #[arg(long, value_name = "FILE", requires = "module")]
    pin_file: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TokenFile {
    bearer: String,
    pub(crate) public_key: PublicKey,
    pin_file: Option<PathBuf>,
    pkcs11: Location,
}

impl TokenFile {
    /// Finds or makes the key, if the options name a token.
    pub(crate) fn create(args: &TokenArgs, identity: Identity) -> Result<Option<Self>> {
        let (Some(module), Some(token)) = (&args.module, args.token.clone()) else {
            return Ok(None);
        };
        let label = args
            .label
            .clone()
            .unwrap_or_else(|| format!("kestrel-{}-{}", identity.member, identity.key));
        // A bare name is left to the loader, unless this directory has the file.
        let is_bare = module.file_name() == Some(module.as_os_str()) && !module.exists();
        let module = if is_bare { module.clone() } else { path::absolute(module)? };
        let pkcs11 = Location { module, token, label };
        let pin_file = args.pin_file.as_ref().map(path::absolute).transpose()?;
        let (key, is_new) =
            TokenKey::find_or_make(pkcs11.clone(), pin(pin_file.as_deref(), &pkcs11)?)?;
        if !is_new {
            note(format_args!(
                "The token has the key {:?} already, so no new one was made.",
                pkcs11.label
            ));
        }
        let (bearer, public_key) = (new_key(identity, false).reveal(), key.public_key());
        Ok(Some(Self { bearer, public_key, pin_file, pkcs11 }))
    }

    /// `None` if it is the text of another kind of key.
    pub(crate) fn parse(text: &str) -> Result<Option<Self>> {
        // The whole error would quote the bearer key, or a PIN that has been put here.
        let parse = || toml::from_str(text).map_err(|error| anyhow!("{}", error.message()));
        text.contains("[pkcs11]").then(parse).transpose()
    }

    pub(crate) fn export(&self) -> Result<String> {
        Ok(toml::to_string(self)?.trim_end().into())
    }

    pub(crate) fn bearer(&self) -> Result<MemberKey> {
        let bearer: MemberKey = self.bearer.parse()?;
        ensure!(bearer.signer.is_none(), "`bearer` must be a bearer key");
        Ok(bearer)
    }

    /// At a terminal this may ask for the PIN. It does not touch the token yet.
    pub(crate) fn key(self) -> Result<Key> {
        let (bearer, public_key) = (self.bearer()?, self.public_key);
        let pin = pin(self.pin_file.as_deref(), &self.pkcs11)?;
        Ok(Key::new(bearer, Arc::new(TokenKey::new(self.pkcs11, pin, public_key))))
    }
}

fn pin(file: Option<&Path>, location: &Location) -> Result<Pin> {
    if let Some(file) =
        file.map(Path::to_owned).or_else(|| env::var_os("KESTREL_PIN_FILE").map(PathBuf::from))
    {
        return Ok(Pin::File(file));
    } else if !io::stdin().is_terminal() {
        return Ok(Pin::None);
    }
    let prompt =
        format!("The PIN of the token {:?} (none to read only, or for a keypad): ", location.token);
    let pin = rpassword::prompt_password(prompt).context("cannot ask for the PIN")?;
    Ok(if pin.is_empty() { Pin::None } else { Pin::Given(pin.into()) })
}
