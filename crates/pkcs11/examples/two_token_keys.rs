//! One key signs without a pause, while another's token is pulled out and then put back.
//!
//! Its arguments are the module, the PIN's file, and SoftHSM's directory of the second token. The case
//! `one_absent_token_breaks_another_key.py` runs it.

use std::{env, error::Error, fs, path::Path, process::ExitCode, thread, time::Duration};

use kestrel_client::Sign;
use kestrel_pkcs11::{Location, Pin, TokenKey};

/// As the client's signing thread waits.
const PAUSE: Duration = Duration::from_millis(200);

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let [_, module, pin, directory] = &Vec::from_iter(env::args())[..] else {
        return Err("give MODULE PIN_FILE DIRECTORY".into());
    };
    let key = |token: &str| {
        let location = Location { module: module.into(), token: token.into(), label: "key".into() };
        TokenKey::find_or_make(location, Pin::File(pin.into())).map(|(key, _)| key)
    };
    let (sound, other, pulled) =
        (key("sound")?, key("other")?, Path::new(pin).with_file_name("pulled"));
    fs::rename(directory, &pulled)?;
    let directory = directory.clone();
    let retries = thread::spawn(move || {
        let signs = || {
            thread::sleep(PAUSE);
            other.sign(&[0; _]).is_ok()
        };
        let while_absent = (0..30).filter(|_| signs()).count();
        fs::rename(pulled, directory).expect("the token can be put back");
        assert!(while_absent < 30, "the token was never missed");
        while !signs() {}
    });
    while !retries.is_finished() {
        sound.sign(&[1; _])?;
    }
    Ok(kestrel_pkcs11::exit(ExitCode::from(u8::from(retries.join().is_err()))))
}
