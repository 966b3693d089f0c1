"""A binary whose sink `rows` clears its file in a fresh `start`. If there is a file `slow`, that first becomes `starting`, and the sink
waits for a file `go`, and makes `started` at the end."""

MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const IN: In<u64> = In::new(0, "in");

impl Kind for Rows {
    const NAME: &str = "rows";
    type State = u64;
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }
    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        let is_slow = std::fs::rename("slow", "starting").is_ok();
        while is_slow && !std::path::Path::new("go").exists() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        if start == Start::Fresh {
            _ = std::fs::remove_file("rows");
        }
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open("rows")?);
        if is_slow {
            std::fs::write("started", "")?;
        }
        Ok(())
    }
    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
    fn fire(&mut self, row: &mut u64, token: Token<u64>, _: &mut Writes) -> Result<()> {
        *row += 1;
        Ok(self.file.as_ref().unwrap().write_all_at(&token[0].to_le_bytes(), 8 * (*row - 1))?)
    }
    fn sync(&mut self, _: &u64) -> Result<()> { Ok(self.file.as_ref().unwrap().sync_data()?) }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Rows>();
    kahn::main(registry)
}
"""
