//! Reading the files that people save. One reader takes a table in any format, and an agency's
//! entities, a population and an event list are each a [`Layout`] of it.

mod entities;
mod exported;
mod labels;
mod places;
mod population;
mod printed_list;
mod table;

pub use entities::Importer;
pub use labels::name_of;
pub use population::read_population;
pub use table::{
    Cell, Column, ColumnsRead, Layout, Lookalike, Row, as_shown, check_crs, read_table,
    without_place,
};
