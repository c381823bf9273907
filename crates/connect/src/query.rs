//! The parameters of a request.

use std::{fmt::Display, str::FromStr};

use hyper::Uri;

use crate::reply::Problem;

/// How messages are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    Iso,
    Json,
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "iso" => Ok(Self::Iso),
            "json" => Ok(Self::Json),
            _ => Err("a format is iso or json"),
        }
    }
}

/// The parameters that have not been taken yet.
pub(crate) struct Query(Vec<(String, String)>);

impl Query {
    pub(crate) fn of(uri: &Uri) -> Self {
        Self(
            form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
                .into_owned()
                .collect(),
        )
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn take<T: FromStr<Err: Display>>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, Problem> {
        let Some(at) = self.0.iter().position(|(it, _)| it == name) else { return Ok(None) };
        let (_, text) = self.0.remove(at);
        text.parse()
            .map(Some)
            .map_err(|why| Problem::invalid(format!("`{name}` is {text:?}: {why}")))
    }

    /// One that is true by its name alone, too.
    pub(crate) fn flag(&mut self, name: &str) -> Result<Option<bool>, Problem> {
        let bare = self.0.iter_mut().filter(|(it, text)| it == name && text.is_empty());
        bare.for_each(|(_, text)| *text = "true".into());
        self.take(name)
    }

    /// Refuses any that is left, since a misspelt option would change what is paid.
    pub(crate) fn finish(self) -> Result<(), Problem> {
        match self.0.first() {
            Some((name, _)) => Err(Problem::invalid(format!(
                "the parameter `{name}` is unknown here, or is given twice"
            ))),
            None => Ok(()),
        }
    }
}
