//! An Ed25519 key that stays in a PKCS#11 token, such as an HSM, as a [`Sign`] for the client.
//!
//! It connects when it first signs, and again after any failure, so a token that comes back is used again. It never
//! tries a PIN twice that the token has refused, and never uses a PIN's last try, since that could lock the token.

use std::{
    fmt::Display,
    fs,
    mem::ManuallyDrop,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    slot::TokenInfo,
};
use kestrel_client::{Sign, SignError};
use kestrel_types::{Digest, PublicKey, Signature, SignedMessage};
use parking_lot::Mutex;
use secrecy::ExposeSecret;
pub use secrecy::SecretString;
use serde::{Deserialize, Serialize};

/// The object identifier of Ed25519 (RFC 8410), in DER.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

type Result<T> = std::result::Result<T, SignError>;

/// Where a key is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Location {
    /// The vendor's library.
    pub module: PathBuf,
    /// The token's label.
    pub token: String,
    /// The key's label.
    pub label: String,
}

/// Where the user's PIN comes from.
pub enum Pin {
    /// A file that other users cannot read. It is read at each login, so the PIN can be changed meanwhile.
    File(PathBuf),
    /// The user has typed it.
    Given(SecretString),
    /// The token needs none, or has a keypad.
    None,
}

/// A key in a token.
pub struct TokenKey {
    public_key: PublicKey,
    /// It is never closed, since a module may crash if that happens while its process exits.
    token: ManuallyDrop<Mutex<Token>>,
}

struct Token {
    location: Location,
    pin: Pin,
    refused_pin: Option<SecretString>,
    module: Option<Pkcs11>,
    /// A session that is logged in, and the private key.
    open: Option<(Session, ObjectHandle)>,
}

impl TokenKey {
    /// The key at `location`, which must be the one with this public half. It does not touch the token yet.
    pub fn new(location: Location, pin: Pin, public_key: PublicKey) -> Self {
        Self { public_key, token: ManuallyDrop::new(Mutex::new(Token::new(location, pin))) }
    }

    /// The key at `location`, and whether it is new. If there is none, the token makes one that cannot leave it.
    pub fn find_or_make(location: Location, pin: Pin) -> Result<(Self, bool)> {
        let mut token = Token::new(location, pin);
        let session = token.log_in(true)?;
        let private = token.find(&session, ObjectClass::PRIVATE_KEY)?;
        let (public, handle) = match (token.find(&session, ObjectClass::PUBLIC_KEY)?, private) {
            (Some(public), Some(private)) => (public, private),
            (None, None) => make(&session, &token.location.label).map_err(lasting)?,
            _ => return Err(lasting("the token has only one half of a key with that label")),
        };
        let public_key = match &session
            .get_attributes(public, &[AttributeType::EcPoint])
            .map_err(lasting)?[..]
        {
            // Most tokens wrap the point in a DER octet string.
            [Attribute::EcPoint(point)]
                if matches!(point[..], [4, 32, ..]) && point.len() == 34 || point.len() == 32 =>
            {
                point
                    .last_chunk()
                    .copied()
                    .map(|it| PublicKey(Digest(it)))
                    .filter(|it| it.checked().is_some())
            }
            _ => None,
        };
        let public_key =
            public_key.ok_or_else(|| lasting("the key with that label is not one of Ed25519"))?;
        token.open = Some((session, handle));
        let key = Self { public_key, token: ManuallyDrop::new(Mutex::new(token)) };
        // No batch or order begins with zeros.
        key.sign(&[0; size_of::<SignedMessage>()])?;
        Ok((key, private.is_none()))
    }
}

impl Sign for TokenKey {
    fn public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign(&self, message: &SignedMessage) -> Result<Signature> {
        let mut token = self.token.lock();
        // A token may have closed a session that was idle.
        let was_open = token.open.is_some();
        let signature = match token.sign(message) {
            Err(SignError::Passing(_)) if was_open => token.sign(message),
            signed => signed,
        }?;
        // A gateway would count a bad signature against the member.
        let signature = Signature::from_slice(&signature)
            .ok()
            .filter(|it| self.public_key.has_signed(message, it));
        signature.ok_or_else(|| {
            token.close();
            lasting(format_args!(
                "the token's key {:?} is not the one that was registered",
                token.location.label
            ))
        })
    }
}

impl Token {
    fn new(location: Location, pin: Pin) -> Self {
        Self { location, pin, refused_pin: None, module: None, open: None }
    }

    fn sign(&mut self, message: &SignedMessage) -> Result<Vec<u8>> {
        let signed = self.open().and_then(|(session, key)| {
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            session.sign(&mechanism, *key, message).map_err(passing)
        });
        signed.inspect_err(|_| self.close())
    }

    fn open(&mut self) -> Result<&(Session, ObjectHandle)> {
        if self.open.is_none() {
            let session = self.log_in(false)?;
            let key = self.find(&session, ObjectClass::PRIVATE_KEY)?;
            let lacking =
                || passing(format_args!("the token has no Ed25519 key {:?}", self.location.label));
            self.open = Some((session, key.ok_or_else(lacking)?));
        }
        Ok(self.open.as_ref().expect("it was just opened"))
    }

    /// A module may look for tokens only when it is initialized.
    fn close(&mut self) {
        self.open = None;
        self.module.iter().for_each(|it| _ = it.clone().finalize());
    }

    fn log_in(&mut self, writes: bool) -> Result<Session> {
        let Location { module: path, token: label, .. } = &self.location;
        let module = match &self.module {
            Some(module) => module,
            None => {
                let unusable = |why| lasting(format_args!("cannot load {}: {why}", path.display()));
                self.module.insert(Pkcs11::new(path).map_err(unusable)?)
            }
        };
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(passing(error)),
        }
        let slots = module.get_slots_with_token().map_err(passing)?.into_iter();
        let tokens = slots.filter_map(|slot| Some((slot, module.get_token_info(slot).ok()?)));
        let mut named = tokens.filter(|(_, it)| it.label() == label);
        let (slot, info) = match (named.next(), named.next()) {
            (Some(only), None) => only,
            (None, _) => return Err(passing(format_args!("there is no token {label:?}"))),
            // The PIN of one could lock the other.
            _ => return Err(lasting(format_args!("several tokens are called {label:?}"))),
        };
        let session =
            if writes { module.open_rw_session(slot) } else { module.open_ro_session(slot) };
        let session = session.map_err(passing)?;
        if info.login_required() {
            let pin = self.pin_for(&info)?;
            match session.login(UserType::User, pin.as_ref()) {
                Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
                Err(Error::Pkcs11(
                    RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                    _,
                )) => {
                    self.refused_pin = pin;
                    return Err(lasting(WRONG_PIN));
                }
                Err(error @ Error::Pkcs11(RvError::PinExpired | RvError::PinLocked, _)) => {
                    return Err(lasting(error));
                }
                Err(error) => return Err(passing(error)),
            }
        }
        Ok(session)
    }

    fn pin_for(&self, token: &TokenInfo) -> Result<Option<SecretString>> {
        if token.user_pin_final_try() || token.user_pin_locked() {
            return Err(lasting(
                "the token's PIN is locked, or has one try left: log in with the vendor's tool",
            ));
        }
        let pin = match &self.pin {
            Pin::File(path) => {
                read_pin(path).map_err(|why| lasting(format_args!("{}: {why}", path.display())))?
            }
            Pin::Given(pin) => pin.clone(),
            Pin::None if token.protected_authentication_path() => return Ok(None),
            Pin::None => {
                return Err(lasting("the token needs a PIN: name its file in KESTREL_PIN_FILE"));
            }
        };
        match &self.refused_pin {
            Some(refused) if refused.expose_secret() == pin.expose_secret() => {
                Err(lasting(WRONG_PIN))
            }
            _ => Ok(Some(pin)),
        }
    }

    fn find(&self, session: &Session, class: ObjectClass) -> Result<Option<ObjectHandle>> {
        let label = &self.location.label;
        let wanted = [
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(label.clone().into()),
        ];
        match session.find_objects(&wanted).map_err(passing)?[..] {
            [] => Ok(None),
            [only] => Ok(Some(only)),
            _ => Err(lasting(format_args!("several of the token's keys are called {label:?}"))),
        }
    }
}

const WRONG_PIN: &str = "the token has refused the PIN, which will not be tried again";

/// The public half and the private one.
fn make(
    session: &Session,
    label: &str,
) -> std::result::Result<(ObjectHandle, ObjectHandle), Error> {
    use Attribute::{EcParams, Extractable, Label, Private, Sensitive, Token, Verify};
    let public =
        [Token(true), Label(label.into()), Private(false), Verify(true), EcParams(ED25519.into())];
    let private = [
        Token(true),
        Label(label.into()),
        Private(true),
        Sensitive(true),
        Extractable(false),
        Attribute::Sign(true),
    ];
    session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)
}

fn read_pin(path: &Path) -> std::result::Result<SecretString, Box<dyn std::error::Error>> {
    if fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
        return Err(
            "every user of this machine can read the PIN: run `chmod o=` on its file".into()
        );
    }
    let text = SecretString::from(fs::read_to_string(path)?);
    match text.expose_secret().trim_end_matches(['\r', '\n']) {
        "" => Err("it holds no PIN".into()),
        pin => Ok(pin.into()),
    }
}

fn passing(why: impl Display) -> SignError {
    SignError::Passing(why.to_string().into())
}

fn lasting(why: impl Display) -> SignError {
    SignError::Lasting(why.to_string().into())
}
