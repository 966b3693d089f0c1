//! A stage of one's own between the built-in kinds for files: picks lines out of a log, and writes each once to
//! another file, whatever crashes.
//!
//! `cargo run -- run network.toml`

use kahn::prelude::*;

const LINE_IN: In<u8> = In::new(0, "line");
const LINE_OUT: Out<u8> = Out::new(0, "line");

/// Passes on the lines that contain some text.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Containing {
    /// The text.
    text: String,
}

impl Kind for Containing {
    const NAME: &str = "containing";
    type State = ();
    type Input = Token<u8>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(LINE_IN);
        declare.output(LINE_OUT, Size::LikeInputs { first: 0 });
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u8>> {
        reads.read(LINE_IN)
    }

    fn fire(&mut self, (): &mut (), line: Token<u8>, writes: &mut Writes) -> Result<()> {
        if String::from_utf8_lossy(&line).contains(&self.text) {
            writes.write(LINE_OUT, line);
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Containing>();
    kahn::main(registry)
}

#[test]
fn only_lines_with_the_text_pass() -> Result<()> {
    let trial = Trial::new(Containing { text: "error".into() }).feed(LINE_IN, ["ok\n", "an error\n"]);
    assert_eq!(trial.check()?.tokens(LINE_OUT), [b"an error\n"]);
    Ok(())
}
