//! A payer's reference that needs no allocation.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::TEXT_BYTES_MAX;

/// A reference of up to [`TEXT_BYTES_MAX`] bytes, stored inline. The empty one stands for none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    len: u8,
    /// UTF-8 up to `len`, and zeros after it.
    bytes: [u8; TEXT_BYTES_MAX],
}

impl Reference {
    /// Copies a transfer's reference. A longer one than any gateway admits is cut short.
    #[inline]
    pub fn new(text: Option<&str>) -> Self {
        let text = text.unwrap_or_default();
        let (len, mut bytes) = (text.floor_char_boundary(TEXT_BYTES_MAX), [0; TEXT_BYTES_MAX]);
        bytes[..len].copy_from_slice(&text.as_bytes()[..len]);
        Self { len: len as u8, bytes }
    }

    /// Its UTF-8.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    /// Its UTF-8, and then zeros.
    #[inline]
    pub fn padded(&self) -> &[u8; TEXT_BYTES_MAX] {
        &self.bytes
    }

    /// Its text, unless it is empty.
    #[inline]
    pub fn text(&self) -> Option<&str> {
        (self.len > 0).then(|| str::from_utf8(self.as_bytes()).expect("it was copied from text"))
    }
}

impl Default for Reference {
    fn default() -> Self {
        Self::new(None)
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text().fmt(f)
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = <&str>::deserialize(from)?;
        if text.len() > TEXT_BYTES_MAX {
            return Err(de::Error::invalid_length(text.len(), &"at most 64 bytes"));
        }
        Ok(Self::new(Some(text)))
    }
}
