//! The kinds for files and commands, each by itself.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kahn_external::{Command, Encoding, ReadLines, ReadRecords, WriteFile};
use kahn_network::{ByteSize, Outcome, Trial};
use kahn_process::{Declaration, Kind, Result};
use tempfile::TempDir;

fn file_of(bytes: impl AsRef<[u8]>) -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    fs::write(&path, bytes).unwrap();
    (directory, path)
}

fn texts(outcome: Result<Outcome>) -> Vec<String> {
    outcome.unwrap().outputs[0].iter().map(|token| String::from_utf8_lossy(token).into()).collect()
}

#[track_caller]
fn assert_refused(outcome: Result<Outcome>, words: &str) {
    let message = format!("{:#}", outcome.unwrap_err());
    assert!(message.contains(words), "{message}");
}

#[test]
fn lines_are_the_same_however_the_file_was_saved() {
    for text in ["a\n\nbé\n", "a\n\nbé", "\u{feff}a\r\n\r\nbé\r\n"] {
        let (_directory, path) = file_of(text);
        assert_eq!(texts(Trial::new(ReadLines::new(path)).check()), ["a\n", "\n", "bé\n"]);
    }
    let (_directory, path) = file_of("");
    assert!(texts(Trial::new(ReadLines::new(path)).check()).is_empty());
}

#[test]
fn a_token_has_whole_lines_up_to_both_limits() {
    let (_directory, path) = file_of("heading\n1\n2\n3\n4\n5555555\r\n6");
    let mut kind = ReadLines::new(path);
    (kind.lines, kind.size, kind.skip) = (3, ByteSize(8), 1);
    assert_eq!(texts(Trial::new(kind).check()), ["1\n2\n3\n", "4\n", "5555555\n", "6\n"]);
}

#[test]
fn text_that_cannot_be_read_is_refused() {
    let long = format!("ok\n{}\n", "x".repeat(70_000));
    for (bytes, words) in
        [(long.as_bytes(), "line 2 of"), (b"\xFF\xFEa\0", "UTF-16"), (b"a\rb\r", "line feeds")]
    {
        let (_directory, path) = file_of(bytes);
        assert_refused(Trial::new(ReadLines::new(path)).run(), words);
    }
    let (directory, _) = file_of("");
    assert_refused(Trial::new(ReadLines::new(directory.path())).run(), "no regular file");
    assert_refused(Trial::new(ReadLines::new(directory.path().join("none"))).run(), "cannot be read");
}

#[test]
fn wide_text_needs_no_byte_order_mark_to_be_refused() {
    for text in [
        "a\nb\n",
        "one line",
        "время,поток\r\n1,2\r\n",
        "上海天文台的观测记录\n天线已经开始工作\n",
        "これは観測の記録です。\n",
    ] {
        for (repeats, bytes_of) in
            [1, 999].into_iter().flat_map(|it| [(it, u16::to_le_bytes as fn(_) -> _), (it, u16::to_be_bytes)])
        {
            let (_directory, path) =
                file_of(Vec::from_iter(text.repeat(repeats).encode_utf16().flat_map(bytes_of)));
            assert_refused(Trial::new(ReadLines::new(path)).run(), "UTF-16");
        }
    }
    let (_directory, path) =
        file_of(Vec::from_iter("a\nb\n".chars().flat_map(|it| u32::from(it).to_le_bytes())));
    assert_refused(Trial::new(ReadLines::new(path)).run(), "UTF-32");
}

fn assert_is_not_read_as_lines(bytes: Vec<u8>) {
    let (_directory, path) = file_of(bytes);
    assert!(Trial::new(ReadLines::new(path)).run().is_err(), "UTF-16 is cut into lines");
}

#[test]
fn wide_text_after_a_narrow_start_is_refused() {
    let wide = "wide\n".encode_utf16().flat_map(u16::to_le_bytes);
    assert_is_not_read_as_lines("narrow\n".repeat(1000).bytes().chain(wide).collect());
}

#[test]
fn wide_text_with_a_long_east_asian_first_line_is_refused() {
    let text = "天文台的观测记录".repeat(300) + "\n天线已经开始工作\n";
    assert_is_not_read_as_lines(text.encode_utf16().flat_map(u16::to_le_bytes).collect());
}

fn assert_is_read_as_it_is(bytes: &[u8], encoding: Encoding) {
    let (_directory, path) = file_of(bytes);
    let mut kind = ReadLines::new(path);
    kind.encoding = encoding;
    let tokens = &Trial::new(kind).run().unwrap().outputs[0];
    assert_eq!(Vec::from_iter(tokens.iter().flat_map(|token| token.iter().copied())), bytes);
}

#[test]
fn latin_1_and_stray_bytes_are_read_as_they_are() {
    for bytes in [&b"caf\xE9 1\ncaf\xE9 2\n"[..], b"\x1B[0m\xFF\xC3\n", b"1%\r2%\rdone\n", b"\n", b"1\n2\n"] {
        assert_is_read_as_it_is(bytes, Encoding::Text);
    }
}

#[test]
fn zeros_are_read_only_as_bytes() {
    let after_hole = [&[0; 5001][..], b"rotated\n"].concat();
    for (bytes, line) in
        [(&after_hole[..], 1), (b"caf\xE9 1\n\0\0\0\0\0caf\xE9 2\n", 2), (b"from C\0\nfrom C\0\n", 1)]
    {
        let (_directory, path) = file_of(bytes);
        assert_refused(Trial::new(ReadLines::new(path)).run(), &format!("line {line} has a zero byte"));
        assert_is_read_as_it_is(bytes, Encoding::Bytes);
    }
}

#[test]
fn records_follow_a_header_and_must_be_whole() {
    let (_directory, path) = file_of("#aabbcc");
    let mut kind = ReadRecords::new(&path, 2);
    (kind.records, kind.skip) = (2, ByteSize(1));
    assert_eq!(texts(Trial::new(kind).check()), ["aabb", "cc"]);
    assert_refused(Trial::new(ReadRecords::new(&path, 2)).run(), "ends 1 bytes into a record");
}

#[test]
fn a_file_is_completed_but_never_overwritten_unasked() {
    let write = |kind| Trial::new(kind).feed(WriteFile::IN, ["ab", "cd"]).check();
    for earlier in ["", "abc", "abcd"] {
        let (_directory, path) = file_of(earlier);
        write(WriteFile::new(&path)).unwrap();
        assert_eq!(fs::read(path).unwrap(), b"abcd");
    }
    for other in ["aX", "\0\0\0X", "abcde"] {
        let (_directory, path) = file_of(other);
        assert_refused(write(WriteFile::new(&path)), "holds something else");
        assert_eq!(fs::read_to_string(&path).unwrap(), other);
        let mut kind = WriteFile::new(&path);
        kind.replace = true;
        write(kind).unwrap();
        assert_eq!(fs::read(path).unwrap(), b"abcd");
    }
}

#[test]
fn a_command_is_run_on_each_token() {
    let long = "x\n".repeat(500_000);
    let outcome = Trial::new(Command::new(&["sort"])).feed(Command::IN, ["b\nB\na\n", "", &long]).check();
    assert!(texts(outcome) == ["B\na\nb\n", "", &long]);
}

#[test]
fn a_commands_own_path_chooses_its_program() {
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(which::which("sort").unwrap(), directory.path().join("cat")).unwrap();
    for (program, output) in [("cat", "a\nb\n"), ("tee", "b\na\n")] {
        let mut kind = Command::new(&[program]);
        kind.environment.insert("PATH".into(), directory.path().display().to_string());
        assert_eq!(texts(Trial::new(kind).feed(Command::IN, ["b\na\n"]).check()), [output]);
    }
}

#[test]
fn a_command_that_fails_says_why() {
    for (script, words) in [
        ("echo no such column >&2; exit 3", "add it to `success`\nno such column"),
        ("kill -SEGV $$", "SIGSEGV"),
        ("exec yes", "raise `size`"),
        ("head -c 500000000 /dev/zero | tail -n 1", "raise `memory`"),
    ] {
        assert_refused(Trial::new(Command::new(&["sh", "-c", script])).feed(Command::IN, ["x"]).run(), words);
    }
    assert_refused(Trial::new(Command::new(&["sort -n"])).run(), "each word as a string");
}

#[test]
fn a_written_file_goes_on_from_a_state_of_the_first_format() -> Result<()> {
    let mut registry = kahn_process::Registry::default();
    kahn_external::register(&mut registry);
    // Two bytes written, with either value of its flag.
    for (state, contents, left) in [([2, 0, 0], "abcd", 2), ([2, 1, 0], "ab", 0)] {
        let (_directory, path) = file_of(contents);
        let params = serde_json::from_value(serde_json::json!({ "path": path, "replace": true }))?;
        let mut process = (registry.get("write_file").unwrap().instantiate)(&params)?;
        process.open()?;
        process.restore(&state)?;
        process.start(kahn_process::Start::Restored)?;
        assert_eq!((process.left_to_replay(), &*fs::read_to_string(path)?), (left, contents));
    }
    Ok(())
}

/// A sink with `replace`, as it is submitted now.
fn replacing(path: &Path) -> Trial {
    let mut kind = WriteFile::new(path);
    kind.replace = true;
    Trial::new(kind).feed(WriteFile::IN, ["ab", "cd"])
}

#[test]
fn the_submitted_file_is_replaced_even_with_another_mode() -> Result<()> {
    let (_directory, path) = file_of("old");
    let submitted = replacing(&path);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
    submitted.run()?;
    assert_eq!(fs::read(path)?, b"abcd");
    Ok(())
}

#[test]
fn no_other_file_is_deleted_whatever_its_date() -> Result<()> {
    let (_directory, path) = file_of("old");
    let submitted = replacing(&path);
    submitted.run()?;
    for date in [SystemTime::UNIX_EPOCH, SystemTime::now() + Duration::from_secs(3600)] {
        let run_on = |contents: &str| {
            fs::remove_file(path.with_file_name(".file.kahn")).ok();
            fs::write(&path, contents)?;
            fs::File::open(&path)?.set_modified(date)?;
            submitted.run()
        };
        for (contents, remedy) in [("new", "move it away"), ("abX", "start the job again")] {
            assert_refused(run_on(contents), remedy);
            assert_eq!(fs::read_to_string(&path)?, contents);
        }
        for contents in ["", "abc"] {
            run_on(contents)?;
            assert_eq!(fs::read(&path)?, b"abcd");
        }
    }
    Ok(())
}

/// An earlier release pinned only an identity, which samples a long file.
#[test]
fn a_change_to_the_input_of_an_earlier_releases_job_is_refused() {
    let mut bytes = vec![1; 8 << 20];
    let (_directory, path) = file_of(&bytes);
    let mut declaration = Declaration::default();
    ReadRecords::new(&path, 64 << 10).declare(&mut declaration).unwrap();
    let mut kind = ReadRecords::new(&path, 64 << 10);
    kind.identity = Some(serde_json::from_value(declaration.pinned["identity"].clone()).unwrap());
    bytes[75_000] = 2;
    fs::write(&path, bytes).unwrap();
    assert_refused(Trial::new(kind).run(), "--mend");
}

#[test]
fn a_command_is_held_to_the_files_that_its_arguments_name() -> Result<()> {
    let (_directory, script) = file_of("tr a b\n");
    let (command, mut declared) = (Command::new(&["sh", script.to_str().unwrap()]), Declaration::default());
    command.declare(&mut declared)?;
    let mut params = serde_json::to_value(command)?;
    params.as_object_mut().unwrap().extend(declared.pinned);
    let run =
        || Trial::new(serde_json::from_value::<Command>(params.clone())?).feed(Command::IN, [*b"a"]).run();
    assert_eq!(texts(run()), ["b"]);
    fs::write(&script, "tr a c\n")?;
    assert_refused(run(), "not the file that the job was submitted with");
    Ok(())
}
