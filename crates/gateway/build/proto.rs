//! Compiles `proto/`, with no need for `protoc`, and makes each message its own JSON too.

use std::{error::Error, fs, path::Path};

use prost_types::field_descriptor_proto::{Label, Type};

pub fn compile(out: &Path) -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let mut compiler = protox::Compiler::new(["../../proto"])?;
    compiler.include_imports(true).include_source_info(true).open_file("baton/v1/gateway.proto")?;
    fs::write(out.join("descriptors.bin"), compiler.encode_file_descriptor_set())?;

    let descriptors = compiler.file_descriptor_set();
    let mut builder = tonic_prost_build::configure()
        .build_client(false)
        .extern_path(".baton.v1.Commands", "crate::api::Commands")
        .extern_path(".baton.v1.Reports", "crate::api::reports::Reports")
        .extern_path(".baton.v1.Removals", "crate::api::reports::Removals")
        .type_attribute(".", "#[derive(serde::Serialize, serde::Deserialize)]")
        .message_attribute(".", "#[serde(default, deny_unknown_fields)]")
        .enum_attribute(".", "#[serde(rename_all = \"snake_case\")]")
        .message_attribute(".baton.v1.Command", "#[serde(transparent)]")
        .message_attribute(".baton.v1.Plan", "#[serde(transparent)]")
        .message_attribute(".baton.v1.Tags", "#[serde(transparent)]")
        .message_attribute(".baton.v1.Place", "#[serde(remote = \"Self\")]")
        .field_attribute("Update.set_aside", "#[serde(skip_serializing_if = \"Vec::is_empty\")]")
        .field_attribute("Update.uncertain", "#[serde(skip_serializing_if = \"Vec::is_empty\")]")
        .field_attribute("Answer.ticket", "#[serde(skip_serializing_if = \"Option::is_none\")]")
        .field_attribute("World.person", "#[serde(skip_serializing_if = \"Option::is_none\")]")
        .field_attribute("World.recording", "#[serde(skip_serializing_if = \"Option::is_none\")]")
        .field_attribute("Entity.tags", "#[serde(skip_serializing_if = \"Vec::is_empty\")]")
        .field_attribute("Entity.priority", "#[serde(skip_serializing_if = \"labels::is_normal\")]")
        .field_attribute(
            "CountRow.kind",
            "#[serde(skip_serializing_if = \"words::is_unspecified\")]",
        )
        .field_attribute("PRIORITY_UNSPECIFIED", "#[serde(skip_deserializing)]")
        .field_attribute("KIND_UNSPECIFIED", "#[serde(skip_deserializing)]")
        .field_attribute("CHANGE_UNSPECIFIED", "#[serde(skip_deserializing)]");
    let of_entities = ["key", "report_tick", "altitude_m", "heading_deg", "name", "type"];
    let of_counts = ["shape", "shape_agency", "agency", "type", "tag"];
    let of_entities = of_entities.map(|field| format!(".baton.v1.Entity.{field}"));
    let of_counts = of_counts.map(|field| format!(".baton.v1.CountRow.{field}"));
    for field in of_entities.into_iter().chain(of_counts) {
        let if_there = "#[serde(skip_serializing_if = \"Option::is_none\")]";
        builder = builder.field_attribute(field, if_there);
    }
    for message in descriptors.file.iter().flat_map(|file| &file.message_type) {
        for field in &message.field {
            let enumeration = field.type_name().trim_start_matches(".baton.v1.");
            let codec = match (field.r#type(), field.label()) {
                (Type::Bytes, _) if field.proto3_optional() => "optional_hex".to_owned(),
                (Type::Bytes, _) => "hex".to_owned(),
                (Type::Enum, Label::Repeated) => format!("words::Many::<{enumeration}>"),
                (Type::Enum, _) => format!("words::One::<{enumeration}>"),
                _ => continue,
            };
            let path = format!(".baton.v1.{}.{}", message.name(), field.name());
            builder = builder.field_attribute(path, format!("#[serde(with = \"{codec}\")]"));
        }
    }
    Ok(builder.compile_fds(descriptors)?)
}
