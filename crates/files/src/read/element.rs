//! An element of XML, found by local names alone, so that prefixes and schema versions do not matter.

use std::{borrow::Cow, fmt::Display};

use roxmltree::Node;

use crate::FileError;

pub(super) type Result<T> = std::result::Result<T, FileError>;

#[derive(Clone, Copy)]
pub(super) struct Element<'a> {
    pub(super) node: Node<'a, 'a>,
    /// The offset at which each line of the document ends.
    pub(super) line_ends: &'a [usize],
}

impl<'a> Element<'a> {
    pub(super) fn name(self) -> &'a str {
        self.node.tag_name().name()
    }

    pub(super) fn line(self) -> u64 {
        self.line_ends.partition_point(|end| *end <= self.node.range().start) as u64 + 1
    }

    /// An error whose sentence begins with this element's name.
    pub(super) fn error(self, what: impl Display) -> FileError {
        FileError::at(self.line(), format_args!("{} {what}", self.name()))
    }

    pub(super) fn children(self) -> impl Iterator<Item = Self> {
        self.node.children().filter(Node::is_element).map(move |node| Self { node, ..self })
    }

    pub(super) fn all(self, name: &str) -> impl Iterator<Item = Self> {
        self.children().filter(move |child| child.name() == name)
    }

    /// The elements within it that hold text, or itself if it does.
    pub(super) fn leaves(self) -> impl Iterator<Item = Self> {
        let elements = self.node.descendants().filter(Node::is_element);
        elements.map(move |node| Self { node, ..self }).filter(|it| !it.text().is_empty())
    }

    /// The element at the end of a path. A step that occurs twice is an error, since either could be meant.
    pub(super) fn find(self, path: &[&str]) -> Result<Option<Self>> {
        let Some((name, rest)) = path.split_first() else { return Ok(Some(self)) };
        let mut named = self.all(name);
        match (named.next(), named.next()) {
            (_, Some(second)) => Err(second.error(format_args!("occurs twice in {}", self.name()))),
            (first, None) => first.map_or(Ok(None), |child| child.find(rest)),
        }
    }

    pub(super) fn require(self, path: &[&str]) -> Result<Self> {
        self.find(path)?.ok_or_else(|| self.lacks(path))
    }

    pub(super) fn lacks(self, path: &[&str]) -> FileError {
        self.error(format_args!("has no {}", path.join("/")))
    }

    /// Its text, which a comment may interrupt.
    pub(super) fn text(self) -> Cow<'a, str> {
        let mut parts = self.node.children().filter(Node::is_text).filter_map(|it| it.text());
        // The spaces between an element's children are the usual case, and are not worth joining.
        let first = parts.find(|it| !it.trim_start().is_empty()).unwrap_or_default();
        match parts.clone().all(|it| it.trim_start().is_empty()) {
            true => first.trim().into(),
            false => String::from_iter([first].into_iter().chain(parts)).trim().to_owned().into(),
        }
    }

    /// The text at the end of a path, unless there is none.
    pub(super) fn text_at(self, path: &[&str]) -> Result<Option<Cow<'a, str>>> {
        Ok(self.find(path)?.map(Self::text).filter(|text| !text.is_empty()))
    }

    pub(super) fn parse<T, E: Display>(
        self,
        parse: impl FnOnce(&str) -> std::result::Result<T, E>,
    ) -> Result<T> {
        let text = self.text();
        parse(&text).map_err(|why| self.error(format_args!("is `{text}`, but {why}")))
    }
}
