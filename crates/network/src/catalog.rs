//! Describing the kinds of a build, to people and to editors.

use kahn_process::engine::guarded;
use kahn_process::{KindEntry, Params, PortCounts, Registry};
use serde_json::{Value, json};

use crate::Network;
use crate::resolve::params::{Shape, inline_schema, schema_generator};
use crate::resolve::ports::Side;

/// The JSON Schema (draft 7) of a network file that uses these kinds.
pub fn json_schema(registry: &Registry) -> Value {
    let mut generator = schema_generator();
    let (mut plain_rules, mut template_rules, mut kinds) = (Vec::new(), Vec::new(), Vec::new());
    for entry in registry.iter() {
        let mut schema = (entry.schema)(&mut generator).to_value();
        kinds.push(
            json!({ "const": entry.name, "description": schema["description"].as_str().unwrap_or("") }),
        );
        // As in `resolve`, unknown keys are refused whether or not the kind denies them itself.
        schema.as_object_mut().map(|schema| schema.remove("additionalProperties"));
        let keys = Shape::of_kind(entry)
            .keys()
            .map(|keys| json!({ "enum": keys.chain(["kind", "group"]).collect::<Vec<_>>() }));
        schema["propertyNames"] = keys.unwrap_or(true.into());
        let is_kind = json!({ "properties": { "kind": { "const": entry.name } }, "required": ["kind"] });
        // In a template, a formula may stand for any value.
        template_rules.push(json!({ "if": is_kind, "then": { "propertyNames": schema["propertyNames"] } }));
        plain_rules.push(json!({ "if": is_kind, "then": schema }));
    }
    let process = |rules| {
        json!({
            "type": "object",
            "required": ["kind"],
            "properties": {
                "kind": { "description": "What the process does.", "oneOf": kinds },
                "group": { "description": "Processes of one group share a worker.", "type": ["string", "null"] },
            },
            "allOf": rules,
        })
    };
    let mut root = generator.into_root_schema_for::<Network>().to_value();
    let processes = &mut root["properties"]["processes"];
    processes["patternProperties"] = json!({ r"\{": process(template_rules) });
    processes["additionalProperties"] = process(plain_rules);
    root
}

/// Every kind's name and the first paragraph of its documentation, one to a line.
pub fn summary(registry: &Registry) -> String {
    let width = registry.iter().map(|entry| entry.name.len()).max().unwrap_or(0);
    let line = |entry: &KindEntry| {
        format!("{:width$}  {}\n", entry.name, paragraphs(&inline_schema(entry)).next().unwrap_or_default())
    };
    registry.iter().map(line).collect()
}

/// One kind's documentation, ports and parameters.
pub fn describe(entry: &KindEntry) -> String {
    let schema = inline_schema(entry);
    let mut text = format!("{}\n", entry.name);
    text.extend(paragraphs(&schema).map(|paragraph| format!("  {paragraph}\n")));
    text.extend(
        [Side::Input, Side::Output].into_iter().filter_map(|side| describe_ports(entry, &schema, side)),
    );
    for (name, parameter) in schema["properties"].as_object().into_iter().flatten() {
        let default = match &parameter["default"] {
            _ if required(&schema).any(|key| key == name) => "required".into(),
            Value::Null => "optional".into(),
            default => format!("default {default}"),
        };
        text += &format!("  {name}: {} ({default})\n", type_of(parameter));
        text.extend(paragraphs(parameter).map(|paragraph| format!("      {paragraph}\n")));
    }
    text
}

/// Ports depend on parameters, so this shows them for the defaults, with 1 for whatever is required. A kind
/// that refuses those gets no line.
fn describe_ports(entry: &KindEntry, schema: &Value, side: Side) -> Option<String> {
    let params: Params = required(schema).map(|key| (key.into(), 1.into())).collect();
    let connected = PortCounts { inputs: 3, outputs: 3 };
    let declaration = guarded(|| (entry.declare)(&params, connected)).ok()?;
    let ports = side.open_rows(&declaration).map(|row| {
        let (first, name, element) = (row.numbers.start, row.name, row.element);
        if row.is_single {
            format!("{first} `{name}` ({element})")
        } else {
            format!("{first}... `{name}0`... ({element})")
        }
    });
    let ports: Vec<_> = ports.collect();
    (!ports.is_empty()).then(|| format!("  {side}s: {}\n", ports.join(", ")))
}

fn required(schema: &Value) -> impl Iterator<Item = &str> {
    schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str)
}

fn paragraphs(schema: &Value) -> impl Iterator<Item = String> {
    schema["description"]
        .as_str()
        .into_iter()
        .flat_map(|text| text.split("\n\n"))
        .map(|text| text.replace('\n', " "))
}

fn type_of(schema: &Value) -> String {
    let one_or_many = |value: &Value| value.as_array().cloned().unwrap_or_else(|| vec![value.clone()]);
    let alternatives = schema.get("oneOf").or(schema.get("anyOf"));
    let mut names: Vec<String> = match (schema["title"].as_str(), schema.get("enum").or(schema.get("const")))
    {
        (Some(title), _) => vec![title.into()],
        (_, Some(values)) => one_or_many(values).iter().map(Value::to_string).collect(),
        _ if let Some(alternatives) = alternatives => one_or_many(alternatives).iter().map(type_of).collect(),
        _ => {
            let name = |name: Value| match name.as_str() {
                Some("array") => format!("list of {}", type_of(&schema["items"])),
                Some("object") => "table".into(),
                name => name.unwrap_or("any value").into(),
            };
            one_or_many(&schema["type"]).into_iter().map(name).collect()
        }
    };
    names.retain(|name| name != "null" && !name.is_empty());
    names.dedup();
    names.join(" or ")
}
