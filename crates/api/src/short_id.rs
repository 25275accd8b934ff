//! Short channel ids as people write them: `BLOCKxTRANSACTIONxOUTPUT`.

const WIDTHS: [u32; 3] = [24, 24, 16];

pub fn format(scid: u64) -> String {
    format!("{}x{}x{}", scid >> 40, (scid >> 16) & 0xff_ffff, scid & 0xffff)
}

/// Also reads the single number that LND's tools show.
pub fn parse(text: &str) -> Option<u64> {
    let parts: Vec<u64> = text.split('x').map(|part| part.parse().ok()).collect::<Option<_>>()?;
    match parts[..] {
        [number] => Some(number),
        [_, _, _] => parts.iter().zip(WIDTHS).try_fold(0, |scid, (part, width)| {
            (part >> width == 0).then_some(scid << width | part)
        }),
        _ => None,
    }
}
