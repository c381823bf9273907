//! An Ed25519 key that stays in a PKCS#11 token, such as an HSM, as a [`Sign`] for the client.
//!
//! It connects when it first signs, and again after any failure, so a token that comes back is used again. It never
//! tries a PIN twice that the token has refused, and never uses a PIN's last try, since that could lock the token.
//! A program that has such a key should end by [`exit`].

mod module;
mod pin;

use std::{
    fmt::Display,
    mem::{self, ManuallyDrop},
    path::PathBuf,
    sync::atomic::Ordering::Relaxed,
    time::Instant,
};

use cryptoki::{
    context::Pkcs11,
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    slot::{Slot, TokenInfo},
};
use kestrel_client::{Sign, SignError};
use kestrel_types::{Digest, PublicKey, Signature, SignedMessage};
use parking_lot::Mutex;
use secrecy::ExposeSecret;
pub use secrecy::SecretString;
use serde::{Deserialize, Serialize};

pub use self::{module::exit, pin::Pin};
use self::{
    module::{Entered, HAS_KEYS, LOGINS, Module},
    pin::PinFile,
};

/// The object identifier of Ed25519 (RFC 8410), in DER.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];
/// PKCS#11 also lets the curve be named by this string, in DER, and some tokens take only that.
const EDWARDS25519: &[u8] = b"\x13\x0cedwards25519";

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
    module: Option<&'static Module>,
    open: Option<Open>,
}

/// A session that is logged in, and the private key.
struct Open {
    session: Session,
    key: ObjectHandle,
    /// The start of the module in which they are valid.
    started: Option<Instant>,
}

impl TokenKey {
    /// The key at `location`, which must be the one with this public half. It does not touch the token yet.
    pub fn new(location: Location, pin: Pin, public_key: PublicKey) -> Self {
        Self { public_key, token: ManuallyDrop::new(Mutex::new(Token::new(location, pin))) }
    }

    /// The key at `location`, and whether it is new. If there is none, the token makes one that cannot leave it.
    pub fn find_or_make(location: Location, pin: Pin) -> Result<(Self, bool)> {
        let mut token = Token::new(location, pin);
        let (module, entered) = token.enter()?;
        let session = token.log_in(&module.calls, true)?;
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
        token.keep(module, Open { session, key: handle, started: *entered });
        drop(entered);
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
        match token.sign(message, self.public_key) {
            Err(SignError::Passing(_)) if was_open => token.sign(message, self.public_key),
            signed => signed,
        }
    }
}

impl Token {
    fn new(location: Location, pin: Pin) -> Self {
        HAS_KEYS.store(true, Relaxed);
        Self { location, pin, refused_pin: None, module: None, open: None }
    }

    fn enter(&mut self) -> Result<(&'static Module, Entered)> {
        let module = self.module.map_or_else(|| Module::load(&self.location.module), Ok)?;
        self.module = Some(module);
        Ok((module, module.enter()?))
    }

    /// It logs in anew after any failure.
    fn sign(&mut self, message: &SignedMessage, public_key: PublicKey) -> Result<Signature> {
        let (module, entered) = self.enter()?;
        let signed = self.sign_in(module, &entered, message).and_then(|signature| {
            // A gateway would count a bad signature against the member.
            let signature = Signature::from_slice(&signature).ok();
            signature.filter(|it| public_key.has_signed(message, it)).ok_or_else(|| {
                let label = &self.location.label;
                lasting(format_args!(
                    "the token's key {label:?} is not the one that was registered"
                ))
            })
        });
        if signed.is_err() {
            drop(self.take_session(module));
            drop(entered);
            module.restart();
        }
        signed
    }

    fn sign_in(
        &mut self,
        module: &Module,
        entered: &Entered,
        message: &SignedMessage,
    ) -> Result<Vec<u8>> {
        if self.open.as_ref().is_some_and(|it| it.started != **entered) {
            // A restart has closed it, and its handle may be another key's by now.
            mem::forget(self.take_session(module));
        }
        if self.open.is_none() {
            let session = self.log_in(&module.calls, false)?;
            let key = self.find(&session, ObjectClass::PRIVATE_KEY)?;
            let lacking =
                || passing(format_args!("the token has no Ed25519 key {:?}", self.location.label));
            self.keep(module, Open { session, key: key.ok_or_else(lacking)?, started: **entered });
        }
        let Open { session, key, .. } = self.open.as_ref().expect("it was just opened");
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        session.sign(&mechanism, *key, message).map_err(passing)
    }

    fn keep(&mut self, module: &Module, open: Open) {
        module.sessions.fetch_add(1, Relaxed);
        self.open = Some(open);
    }

    fn take_session(&mut self, module: &Module) -> Option<Open> {
        self.open.take().inspect(|_| _ = module.sessions.fetch_sub(1, Relaxed))
    }

    fn log_in(&mut self, module: &Pkcs11, writes: bool) -> Result<Session> {
        let label = &self.location.token;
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
            self.present_pin(module, slot, &session)?;
        }
        Ok(session)
    }

    fn present_pin(&mut self, module: &Pkcs11, slot: Slot, session: &Session) -> Result<()> {
        let file = match &self.pin {
            Pin::File(path) => Some(PinFile::open(path, &self.location.token)?),
            _ => None,
        };
        // The tries that are left are read only now that no other process of the file can use one.
        let pin = self.pin_for(&module.get_token_info(slot).map_err(passing)?, file.as_ref())?;
        let _logging_in = LOGINS.read();
        match session.login(UserType::User, pin.as_ref()) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            )) => {
                self.refused_pin = pin;
                file.iter().for_each(PinFile::note_refusal);
                Err(lasting(WRONG_PIN))
            }
            Err(error @ Error::Pkcs11(RvError::PinExpired | RvError::PinLocked, _)) => {
                Err(lasting(error))
            }
            Err(error) => Err(passing(error)),
        }
    }

    fn pin_for(&self, token: &TokenInfo, file: Option<&PinFile>) -> Result<Option<SecretString>> {
        if token.user_pin_final_try() || token.user_pin_locked() {
            return Err(lasting(
                "the token's PIN is locked, or has one try left: log in with the vendor's tool",
            ));
        }
        let pin = match (file, &self.pin) {
            (Some(PinFile { pin, .. }), _) | (None, Pin::Given(pin)) => pin.clone(),
            _ if token.protected_authentication_path() => return Ok(None),
            _ => return Err(lasting("the token needs a PIN: name its file in KESTREL_PIN_FILE")),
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
        // Some tokens find nothing if the search names this type.
        let wanted = [Attribute::Class(class), Attribute::Label(label.clone().into())];
        let mut keys = Vec::new();
        for key in session.find_objects(&wanted).map_err(passing)? {
            let kind = session.get_attributes(key, &[AttributeType::KeyType]).map_err(passing)?;
            keys.extend((kind == [Attribute::KeyType(KeyType::EC_EDWARDS)]).then_some(key));
        }
        match keys[..] {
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
    let private = [
        Token(true),
        Label(label.into()),
        Private(true),
        Sensitive(true),
        Extractable(false),
        Attribute::Sign(true),
    ];
    let generate = |curve: &[u8]| {
        let public = [
            Token(true),
            Label(label.into()),
            Private(false),
            Verify(true),
            EcParams(curve.into()),
        ];
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)
    };
    match generate(&ED25519) {
        Err(Error::Pkcs11(
            RvError::CurveNotSupported
            | RvError::DomainParamsInvalid
            | RvError::AttributeValueInvalid,
            _,
        )) => generate(EDWARDS25519),
        made => made,
    }
}

fn passing(why: impl Display) -> SignError {
    SignError::Passing(why.to_string().into())
}

fn lasting(why: impl Display) -> SignError {
    SignError::Lasting(why.to_string().into())
}
