//! Warnings about an observation that can be run, but is probably not the one that was meant.

use jiff::Timestamp;

use super::Plan;
use super::inputs::Input;

/// The date of simulated recordings, which stands for none: 2000-01-01, in Unix seconds.
const UNDATED: i64 = 946_684_800;

pub fn about(plan: &Plan) -> Vec<String> {
    [ended_by_generators(plan), recorded_at_another_time(plan)].into_iter().flatten().collect()
}

fn ended_by_generators(Plan { inputs, blocks, .. }: &Plan) -> Option<String> {
    let has_generator = inputs.iter().any(|input| matches!(input, Input::Generator {}));
    let has_live = inputs.iter().any(|input| matches!(input, Input::Live {}));
    (blocks.is_none() && has_generator && has_live).then(|| {
        "the array's generators end the observation after 60.4 s; give --seconds for a longer one".into()
    })
}

/// The recordings start together, so one stands for all.
fn recorded_at_another_time(plan: &Plan) -> Option<String> {
    let array = plan.instrument.site?.start;
    let nanosecond = plan.inputs.iter().find_map(|input| input.recording()?.start())?;
    let recorded = Timestamp::from_nanosecond(nanosecond.into()).ok()?;
    (recorded.as_second() != UNDATED && (recorded.as_duration().as_secs_f64() - array).abs() >= 1.0).then(|| {
        format!(
            "the recordings start at {recorded}, and the array at another time; unless their date is wrong, give \
             --start {recorded}, or gains and beams are for the wrong sky"
        )
    })
}
