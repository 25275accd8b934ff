//! libFuzzer's program. Its last argument is the folder of the corpus, or one input to replay.

#![no_main]

use std::path::PathBuf;
use std::{env, fs};

fn write_seeds() {
    if let Some(corpus) = env::args_os().next_back().map(PathBuf::from).filter(|it| it.is_dir()) {
        for (number, seed) in picket_fuzz::seeds().into_iter().enumerate() {
            fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is writable");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    picket_fuzz::parse(input);
});
