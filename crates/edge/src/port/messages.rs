//! Cuts a request's body into gRPC messages.

use std::{
    mem,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use http_body::Body;
use kestrel_api::{Problem, ProblemCode, REQUEST_BYTES_MAX};
use tonic::{Code, Status};

/// A message starts with a flag and its length.
pub(super) const PREFIX_BYTES: usize = 5;

pub(super) struct Messages<B> {
    body: B,
    /// What is left of the body's last frame.
    rest: Bytes,
    /// The start of a message that goes on in another frame.
    partial: Vec<u8>,
}

impl<B: Body<Data = Bytes, Error = Status> + Unpin> Messages<B> {
    pub(super) fn new(body: B) -> Self {
        Self { body, rest: Bytes::new(), partial: Vec::new() }
    }

    /// The next message, as `decode` makes it. It must not be called again after an error.
    pub(super) fn poll_next<T>(
        &mut self,
        context: &mut Context<'_>,
        decode: impl FnOnce(&[u8]) -> Result<T, Problem>,
    ) -> Poll<Option<Result<T, Problem>>> {
        loop {
            if self.partial.is_empty()
                && let Some(whole) = self.rest.get(..needed_bytes(&self.rest)?)
            {
                let (message, bytes) = (decode(&whole[PREFIX_BYTES..]), whole.len());
                self.skip(bytes);
                return Poll::Ready(Some(message));
            }
            while !self.rest.is_empty() {
                let lacking = needed_bytes(&self.partial)? - self.partial.len();
                let more = lacking.min(self.rest.len());
                self.partial.reserve_exact(lacking);
                self.partial.extend_from_slice(&self.rest[..more]);
                self.skip(more);
                if self.partial.len() == needed_bytes(&self.partial)? {
                    return Poll::Ready(Some(decode(
                        &mem::take(&mut self.partial)[PREFIX_BYTES..],
                    )));
                }
            }
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) => self.rest = frame.into_data().unwrap_or_default(),
                Some(Err(error)) if error.code() == Code::Cancelled => return Poll::Ready(None),
                Some(Err(error)) => {
                    let problem = Problem::from_status(&error);
                    return Poll::Ready(Some(Err(
                        problem.unwrap_or_else(|| invalid(error.message()))
                    )));
                }
                None if self.partial.is_empty() => return Poll::Ready(None),
                None => return Poll::Ready(Some(Err(invalid("the stream ends within a message")))),
            }
        }
    }

    /// Lets go of the frame's buffer with its last byte.
    fn skip(&mut self, bytes: usize) {
        self.rest.advance(bytes);
        if self.rest.is_empty() {
            self.rest = Bytes::new();
        }
    }
}

/// How much must be at hand of the message that begins with `start`: its prefix, or all of it.
fn needed_bytes(start: &[u8]) -> Result<usize, Problem> {
    let Some(mut prefix) = start.get(..PREFIX_BYTES) else { return Ok(PREFIX_BYTES) };
    match (prefix.get_u8(), prefix.get_u32() as usize) {
        (0, length @ ..=REQUEST_BYTES_MAX) => Ok(PREFIX_BYTES + length),
        (0, length) => Err(invalid(format!(
            "a message of {length} bytes is too large: the limit is {REQUEST_BYTES_MAX} bytes"
        ))),
        _ => Err(invalid("a message must not be compressed")),
    }
}

fn invalid(detail: impl Into<String>) -> Problem {
    Problem::new(ProblemCode::Invalid, detail)
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures_util::stream;
    use http_body::Frame;
    use http_body_util::StreamBody;

    use super::*;

    fn message(length: usize) -> Vec<u8> {
        [&[0], &(length as u32).to_be_bytes()[..], &vec![length as u8; length]].concat()
    }

    /// The messages up to the end or the first error, and the text of that.
    fn read(bytes: &[u8], frame_bytes: usize) -> (Vec<Vec<u8>>, Option<String>) {
        let frames =
            bytes.chunks(frame_bytes).map(|it| Ok(Frame::data(Bytes::copy_from_slice(it))));
        let (mut body, mut all) =
            (Messages::new(StreamBody::new(stream::iter(frames))), Vec::new());
        loop {
            match body.poll_next(&mut Context::from_waker(Waker::noop()), |it| Ok(it.to_vec())) {
                Poll::Ready(Some(Ok(message))) => all.push(message),
                Poll::Ready(end) => return (all, end.and_then(Result::err).map(|it| it.detail)),
                Poll::Pending => unreachable!("every frame is at hand"),
            }
        }
    }

    #[test]
    fn messages_are_whole_however_the_stream_is_cut() {
        let lengths = [3, 0, 0, 300, 2, 0];
        let stream = lengths.map(message).concat();
        for frame_bytes in 1..=stream.len() {
            let expected = lengths.map(|length| vec![length as u8; length]);
            assert_eq!(read(&stream, frame_bytes), (expected.into(), None));
        }
    }

    #[test]
    fn a_bad_message_is_named_after_those_before_it_have_been_read() {
        let too_large = [&[0], &(REQUEST_BYTES_MAX as u32 + 1).to_be_bytes()[..]].concat();
        for (bad, cause) in [
            (&too_large[..], "too large"),
            (&[1, 0, 0, 0, 0], "compressed"),
            (&[0, 0, 0], "ends within"),
            (&[0, 0, 0, 0, 2, 7], "ends within"),
        ] {
            for frame_bytes in 1..20 {
                let (good, error) = read(&[&message(1), bad].concat(), frame_bytes);
                assert!(good == [[1]] && error.unwrap().contains(cause), "{cause}");
            }
        }
    }
}
