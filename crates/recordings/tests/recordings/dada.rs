use kahn_recordings::Selection;

use crate::{Folder, assert_refused, real_parts};

/// The first value of a key counts, so `keys` overrides the rest.
pub fn dada(keys: &str, payload: &[u8]) -> Vec<u8> {
    let mut bytes = format!("HEADER       DADA\n{keys}\nHDR_SIZE 256\nNBIT 8\nTSAMP 0.4\n").into_bytes();
    bytes.resize(256, 0);
    [&bytes, payload].concat()
}

#[test]
fn a_header_reads_the_same_however_it_was_typed() {
    let headers = [
        "HDR_SIZE 4096\nNBIT 8\nNDIM 2\n",
        "\u{feff}# Ångström array\r\n\r\n  NBIT\t8#bits\r\n#NDIM 1\r\nNDIM 2\r\nTSAMP unset\r\n",
        "SOURCE a name with spaces\nNBITS 4\nNBIT 8\nNDIM 2\nFILE_SIZE 4100\nOBS_OFFSET 6400000000000\n",
        "NBIT 8\nNDIM 2\nFILE_SIZE 2\nORDER FTP\n",
    ];
    for (header, padding) in headers.into_iter().zip([0, b' ', b'\n', 0]) {
        let mut bytes = header.as_bytes().to_vec();
        bytes.resize(4096, padding);
        bytes.extend([1, 2, 253, 4]);
        assert_eq!(real_parts(&Folder::new().file("a", &bytes), &Selection::default()), [1, -3], "{header}");
    }
}

#[test]
fn keys_count_anywhere_in_a_long_header() {
    let mut bytes = format!("HDR_SIZE 8192\n{}NBIT 8\n", "# remark\n".repeat(600)).into_bytes();
    bytes.resize(8192, 0);
    bytes.push(9);
    assert_eq!(real_parts(&Folder::new().file("a", &bytes), &Selection::default()), [9]);
}

#[test]
fn order_says_where_a_stream_lies() {
    let (folder, payload) = (Folder::new(), Vec::from_iter(0..12));
    let selection = Selection { channel: 1, polarization: 1, ..Selection::default() };
    let file = |order| folder.file("a", &dada(&format!("NCHAN 3\nNPOL 2\n{order}"), &payload));
    assert_eq!(real_parts(&file(""), &selection), [4, 10]);
    assert_eq!(real_parts(&file("ORDER TFP"), &selection), [3, 9]);
    assert_refused(&file("ORDER FTP"), &selection, "ORDER is \"FTP\"");
    assert_refused(&file(""), &Selection { polarization: 2, ..selection }, "no polarization 2: there are 2");
}

#[test]
fn a_sequence_is_placed_by_its_offsets_whether_in_files_or_joined() {
    let (folder, all) = (Folder::new(), Selection::default());
    // An overlap, then a missing file.
    let parts = [(30, [1, 2, 3]), (32, [3, 4, 5]), (37, [6, 7, 8])]
        .map(|(offset, payload)| (offset, dada(&format!("FILE_SIZE 3\nOBS_OFFSET {offset}"), &payload)));
    let paths = parts.each_ref().map(|(offset, bytes)| folder.file(&format!("t_{offset:016}.0.dada"), bytes));
    folder.file("other_0000000000000040.0.dada", b"another observation");
    let joined = folder.file("joined", &parts.map(|(_, bytes)| bytes).concat());
    for path in [&paths[0], &joined] {
        assert_eq!(real_parts(path, &all), [1, 2, 3, 4, 5, 0, 0, 6, 7, 8]);
    }
    assert_eq!(real_parts(&paths[2], &all), [6, 7, 8]);

    std::fs::write(&paths[2], dada("OBS_OFFSET 900000000", &[1])).unwrap();
    assert_refused(&paths[0], &all, "37.0.dada: the header at byte 0: OBS_OFFSET 900000000 leaves a gap");
}

#[test]
fn a_bad_header_names_its_key() {
    let faults = [
        ("NBIT 16", "NBIT is 16"),
        ("NDIM 4", "NDIM is 4"),
        ("NCHAN 0", "NCHAN cannot be 0"),
        ("NPOL two", "NPOL cannot be \"two\""),
        ("HDR_SIZE 99999999999", "HDR_SIZE cannot be"),
        ("HDR_SIZE 4096", "truncated after 260 of its 4096 bytes"),
        ("TSAMP 0", "TSAMP must be positive"),
        ("INSTRUMENT MKBF", "order of its own"),
        ("FILE_SIZE 8", "truncated after 4 bytes"),
        ("NCHAN 3", "truncated within a time step"),
    ];
    for (keys, cause) in faults {
        assert_refused(&Folder::new().file("a", &dada(keys, &[1; 4])), &Selection::default(), cause);
    }
}
