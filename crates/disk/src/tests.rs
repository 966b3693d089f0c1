use std::os::unix::fs::FileExt;

use super::*;

fn open(path: &Path) -> (Disk, Vec<(u8, Place)>) {
    let mut found = Vec::new();
    let disk =
        Disk::open(path, "ours", Some(64 << 20), |label, place| found.push((label[0], place))).unwrap();
    (disk, found)
}

/// Every other one starts on a page of memory.
fn entry(label: u8) -> Entry {
    let length = [0, 1, 4084, 5000, 2_500_000][usize::from(label) % 5];
    let mut bytes = Vec::with_capacity(length + 2 * direct::PAGE);
    let start = (bytes.as_ptr() as usize).wrapping_neg() % direct::PAGE + usize::from(label % 2);
    bytes.resize(start, 0);
    bytes.extend((0..length).map(|at| (at % 251) as u8 ^ label));
    Entry { label: vec![label], bytes: Bytes::from(bytes).slice(start..), checksum: None }
}

fn labels(path: &Path) -> Vec<u8> {
    let (disk, found) = open(path);
    found.iter().for_each(|&(label, place)| assert!(disk.read(place).unwrap() == entry(label).bytes));
    found.into_iter().map(|(label, _)| label).collect()
}

#[test]
fn entries_outlive_the_process_until_their_segment_is_freed() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, _) = open(directory.path());
    let places: Vec<_> =
        (0..5).flat_map(|at| disk.append(&[0, 1, 2].map(|more| entry(3 * at + more))).unwrap()).collect();
    assert!((63 << 20..64 << 20).contains(&disk.capacity()));
    disk.free(places[0].segment).unwrap();
    let id = disk.id();
    drop(disk);
    assert_eq!(labels(directory.path()), Vec::from_iter(6..15));
    assert_eq!(open(directory.path()).0.id(), id);
}

#[test]
fn a_torn_batch_or_a_damaged_header_costs_only_itself() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, _) = open(directory.path());
    let batches = [&[1, 3][..], &[2], &[8], &[6, 13, 18]]
        .map(|labels| labels.iter().copied().map(entry).collect::<Vec<_>>());
    let places = batches.map(|batch| disk.append(&batch).unwrap());
    let file = File::options().write(true).open(disk.segment(0).path).unwrap();
    drop(disk);
    file.write_all_at(b"torn", u64::from(places[3][1].offset) + 100).unwrap();
    file.write_all_at(b"?", u64::from(places[1][0].offset) - 1).unwrap();
    assert_eq!(labels(directory.path()), [1, 3, 8, 6, 18]);
    file.set_len(u64::from(places[3][2].offset) + 10).unwrap();
    assert_eq!(labels(directory.path()), [1, 3, 8, 6]);
}

#[test]
fn a_directory_that_is_in_use_or_somebody_elses_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let refusal =
        |path: &Path, cluster| format!("{:#}", Disk::open(path, cluster, None, |_, _| {}).err().unwrap());
    let path = &directory.path().join("disk-1");
    let disk = open(path);
    assert!(refusal(path, "ours").contains("another worker"));
    drop(disk);
    assert!(refusal(path, "theirs").contains("another cluster"));
    assert!(refusal(directory.path(), "ours").contains("neither empty"));
}

#[test]
fn a_file_is_not_a_workers_for_its_name_alone() {
    for name in ["store", "disk.new"] {
        let directory = tempfile::tempdir().unwrap();
        let (open, file) =
            (|| Disk::open(directory.path(), "ours", None, |_, _| {}), directory.path().join(name));
        std::fs::write(&file, "the only copy\n").unwrap();
        assert!(open().is_err());
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "the only copy\n");
        // A disk that was released still has this.
        std::fs::write(&file, "/data/store\ninode 12").unwrap();
        open().unwrap();
    }
}

#[test]
fn a_disk_is_released_only_if_it_is_empty_and_removed_only_by_its_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("disk");
    let open = |cluster| Disk::open(path, cluster, None, |_, _| {});
    drop(open("first").unwrap());
    crate::release_if_unused(path).unwrap();
    let entry = Entry { label: b"label".into(), bytes: "samples".into(), checksum: None };
    open("second").unwrap().append(&[entry]).unwrap();
    crate::release_if_unused(path).unwrap();
    assert!(open("first").is_err() && crate::remove(path, "first").is_err());
    crate::remove(path, "second").unwrap();
    assert!(!path.exists());
}
