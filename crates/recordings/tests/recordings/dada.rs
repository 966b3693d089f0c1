use kahn_recordings::{Reader, Selection, Sideband};

use crate::{Folder, assert_refused, assert_truncated, real_parts};

/// `keys` override the usual ones.
pub fn dada(keys: &str, payload: &[u8]) -> Vec<u8> {
    let usual = [("HDR_SIZE", "256"), ("NBIT", "8"), ("TSAMP", "0.4")]
        .into_iter()
        .filter(|(key, _)| !keys.contains(key));
    let usual: String = usual.map(|(key, value)| format!("{key} {value}\n")).collect();
    let mut bytes = format!("HEADER       DADA\n{keys}\n{usual}").into_bytes();
    bytes.resize(256, 0);
    [&bytes, payload].concat()
}

#[test]
fn a_header_reads_the_same_however_it_was_typed() {
    let headers = [
        "HDR_SIZE 4096\nNBIT 8\nNDIM 2\n",
        "\u{feff}# Ångström array\r\n\r\n  NBIT\t8#bits\r\n#NDIM 1\r\nNDIM 2\r\nTSAMP unset\r\n",
        "SOURCE a name with spaces\nNBITS 4\nNBIT 8\nNDIM 2\nFILE_SIZE 4100\nOBS_OFFSET 6400000000000\n",
        "NBIT 8\nNDIM 2\nFILE_SIZE 4\nORDER FTP\n",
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
fn a_file_number_may_rise_unless_it_tells_streams_apart() {
    let (folder, all) = (Folder::new(), Selection::default());
    let part = |offset: u8, number: u8| {
        let bytes = dada(&format!("OBS_OFFSET {offset}"), &[10 * number + offset + 1]);
        folder.file(&format!("t_{offset:016}.{number:06}.dada"), &bytes)
    };
    let [first, ..] = [part(0, 0), part(1, 1), part(2, 2)];
    assert_eq!(real_parts(&first, &all), [1, 12, 23]);
    part(1, 0);
    assert_eq!(real_parts(&first, &all), [1, 2]);
}

#[test]
fn a_job_keeps_to_its_parts_whatever_comes_beside_them() {
    let folder = Folder::new();
    let name = |offset: u8, number: u8| format!("t_{offset:016}.{number:06}.dada");
    let part = |offset: u8, number: u8| {
        folder
            .file(&name(offset, number), &dada(&format!("OBS_OFFSET {offset}"), &[10 * number + offset + 1]))
    };
    let [first, ..] = [part(0, 0), part(2, 1)];
    let pinned = Selection { pinned_files: 2, pinned_sequels: vec![name(2, 1)], ..Selection::default() };
    for (offset, number) in [(1, 0), (2, 0), (3, 1)] {
        part(offset, number);
        assert_eq!(real_parts(&first, &pinned), [1, 0, 13]);
    }
    let [renamed, _] = [0, 2].map(|offset| {
        folder.file(&format!("u{}", name(offset, 0)), &dada(&format!("OBS_OFFSET {offset}"), &[50 + offset]))
    });
    assert_eq!(real_parts(&renamed, &pinned), [50, 0, 52]);
}

#[test]
fn bytes_beyond_the_stated_size_are_refused() {
    let (folder, first) = (Folder::new(), dada("FILE_SIZE 2", &[1, 2, 3]));
    for bytes in [first.clone(), [first, dada("FILE_SIZE 2\nOBS_OFFSET 2", &[4, 5])].concat()] {
        assert_refused(
            &folder.file("a", &bytes),
            &Selection::default(),
            "FILE_SIZE is 2, but 3 bytes follow",
        );
    }
}

#[test]
fn a_later_header_that_is_cut_costs_only_its_own_part() {
    let part = |offset: u8| dada(&format!("FILE_SIZE 2\nOBS_OFFSET {offset}"), &[offset + 1, offset + 2]);
    for left in [0, 1, 15, 16, 255] {
        let folder = Folder::new();
        let parts = [part(0), part(2)[..left].to_vec(), part(4)];
        let paths = [0, 1, 2].map(|it| folder.file(&format!("t_{:016}.dada", 2 * it), &parts[it]));
        assert_eq!(real_parts(&paths[0], &Selection::default()), [1, 2, 0, 0, 5, 6]);
        assert_truncated(&paths[0], &format!("after {left} bytes"));
        assert_eq!(real_parts(&folder.file("joined", &parts[..2].concat()), &Selection::default()), [1, 2]);
    }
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
        ("INSTRUMENT MKBFRo", "MKBFRo stores samples in an order of its own"),
        ("NPOL 1 2", "NPOL cannot be \"1 2\""),
        ("NPOL=2", "NPOL cannot be \"=2\""),
        ("NPOL 1\nnpol 2", "NPOL is both"),
        ("NANT 2", "NANT is 2"),
        ("STATE Intensity", "STATE is"),
        ("ENCODING FLOAT", "ENCODING is"),
    ];
    for (keys, cause) in faults {
        assert_refused(&Folder::new().file("a", &dada(keys, &[1; 4])), &Selection::default(), cause);
    }
}

#[test]
fn a_file_that_was_cut_short_plays_its_whole_samples() {
    for (keys, bytes, cause) in [("FILE_SIZE 8", 4, "after 4 bytes"), ("", 5, "within a time step")] {
        let folder = Folder::new();
        let path = folder.file("a", &dada(&format!("NDIM 2\n{keys}"), &[1, 2, 3, 4, 5][..bytes]));
        assert_eq!(real_parts(&path, &Selection::default()), [1, 3]);
        assert_truncated(&path, cause);
    }
}

#[test]
fn offset_binary_codes_are_obeyed() {
    let bytes = dada("ENCODING OFFSETBINARY", &[0, 129]);
    assert_eq!(real_parts(&Folder::new().file("a", &bytes), &Selection::default()), [-128, 1]);
}

#[test]
fn each_channel_has_its_own_band() {
    let folder = Folder::new();
    let band = |keys: &str, channel| {
        let reader = Reader::open(
            &folder.file("a", &dada(keys, &[1; 8])),
            &Selection { channel, ..Selection::default() },
        );
        let found = reader.unwrap().description().clone();
        (found.complex_rate(), found.centre_frequency, found.sideband, found.objection.unwrap_or_default())
    };
    let right = |rate, centre, sideband| (rate, Some(centre), Some(sideband), String::new());
    assert_eq!(band("NDIM 2\nFREQ 408\nBW -10\nNCHAN 4", 0), right(2.5e6, 411.75e6, Sideband::Lower));
    assert_eq!(band("NDIM 2\nFREQ 408\nBW 10\nNCHAN 4", 2), right(2.5e6, 409.25e6, Sideband::Upper));
    assert_eq!(band("FREQ 1400\nBW 3\nTSAMP 0.166667", 0), right(3e6, 1400e6, Sideband::Upper));
    assert_eq!(band("NDIM 2\nFREQ 320.1\nBW 16\nTSAMP unset", 0), right(16e6, 320.1e6, Sideband::Upper));
    let objections = [
        ("BW 16", "TSAMP gives 2500000 samples a second, but BW and NCHAN give 16000000"),
        ("FREQ 1.4 GHz", "FREQ cannot be"),
        ("FREQ 408000000", "FREQ is in megahertz"),
        ("DSB 0", "DSB is 0"),
        ("UTC_START 5/1/2027", "UTC_START must be like"),
        ("UTC_START 2027-01-05-14:00:00\nMJD_START 61409.5833333333", "different times"),
    ];
    for (keys, cause) in objections {
        let (.., objection) = band(&format!("NDIM 2\n{keys}"), 0);
        assert!(objection.contains(cause), "{objection}");
    }
}

#[test]
fn a_start_counts_to_a_fraction_of_a_second() {
    let starts = [
        "UTC_START 2026-03-01-22:00:00.25",
        "UTC_START 2026-03-01T22:00:00.25Z\nMJD_START 61100.91667",
        "UTC_START 2026-03-01-22:00:00\nPICOSECONDS 250000000000",
        "UTC_START 2026-03-01-22:00:00\nOBS_OFFSET 1250000",
        "UTC_START 2026-03-01-22:00:00\nMJD_START 61100.916669560185185",
        "MJD_START 61100.916669560185185",
    ];
    for keys in starts {
        let folder = Folder::new();
        let reader = Reader::open(
            &folder.file("a", &dada(&format!("NDIM 2\n{keys}"), &[1; 8])),
            &Selection::default(),
        );
        assert_eq!(reader.unwrap().description().start, Some(1_772_402_400_250_000_000), "{keys}");
    }
}

#[test]
fn joined_parts_are_found_whatever_their_sizes() {
    let folder = Folder::new();
    for size in ["FILE_SIZE 4\n", "FILE_SIZE 999\n", ""] {
        let part = |offset, payload| dada(&format!("{size}OBS_OFFSET {offset}"), payload);
        let joined = [part(0, &[1, 2, 3, 4]), part(4, &[5, 6]), part(8, &[7, 8, 9, 10])].concat();
        let played = real_parts(&folder.file("a", &joined), &Selection::default());
        assert_eq!(played, [1, 2, 3, 4, 5, 6, 0, 0, 7, 8, 9, 10], "{size}");
    }
    let far = [dada("OBS_OFFSET 0", &vec![0; 65 << 20]), dada("OBS_OFFSET 70000000", &[1])].concat();
    let refusal = crate::read_in_pieces(&folder.file("a", &far), &Selection::default(), 1 << 20).map(drop);
    assert!(format!("{:#}", refusal.unwrap_err()).contains("has a header at byte"));
}
