//! Choosing entities by their labels. Gateways, snapshots and exports all choose by this.

use baton_protocol::{Entity, Name, Priority, Term};

use crate::spelling::{has_part, is_same_text};

/// An entity must pass each part that is not empty. Text is compared as by [`is_same_text`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LabelFilter {
    /// Its [name](Entity::name) is one of these.
    pub names: Vec<Name>,
    /// Its name has this in it.
    pub search: Option<Name>,
    /// Its type is one of these.
    pub types: Vec<Term>,
    /// It has all of these.
    pub tags: Vec<Term>,
    pub min_priority: Option<Priority>,
}

impl LabelFilter {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn admits(&self, entity: &Entity) -> bool {
        let label = || &entity.extras.label;
        let is_among = |terms: &[Term], term: &Term| terms.iter().any(|it| is_same_text(it, term));
        self.min_priority.is_none_or(|least| label().priority >= least)
            && (self.types.is_empty() || label().r#type.iter().any(|it| is_among(&self.types, it)))
            && self.tags.iter().all(|tag| is_among(&label().tags, tag))
            && self.admits_name(entity)
    }

    fn admits_name(&self, entity: &Entity) -> bool {
        if self.names.is_empty() && self.search.is_none() {
            return true;
        }
        entity.name().is_some_and(|name| {
            (self.names.is_empty() || self.names.iter().any(|it| is_same_text(it, &name)))
                && self.search.as_ref().is_none_or(|part| has_part(&name, part))
        })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, Kind, LabelParts, Point};

    use super::{Entity, LabelFilter, Priority};

    fn admits(entity: &Entity, set: impl Fn(&mut LabelFilter)) -> bool {
        let mut filter = LabelFilter::default();
        set(&mut filter);
        filter.admits(entity)
    }

    #[test]
    fn a_name_matches_however_its_accents_and_apostrophes_were_typed() {
        let spellings = ["Zoë O'Hill", "ZOE\u{308} O’HILL"];
        for (given, asked) in spellings.into_iter().zip(spellings.into_iter().rev()) {
            let still = Entity::still(Kind::Person, AgencyId(0), Point::default());
            let medic = Entity { attributes: given.as_bytes().into(), ..still };
            for (text, due) in [(asked, true), ("Zoe O'Hill", false)] {
                assert_eq!(admits(&medic, |f| f.names = vec![text.parse().unwrap()]), due);
                assert_eq!(admits(&medic, |f| f.search = text.parse().ok()), due);
            }
        }
    }

    #[test]
    fn a_turkish_name_matches_its_capitals_and_no_other_name() {
        for (one, other, due) in [
            ("Işık", "IŞIK", true),
            ("ışık", "Işık", true),
            ("itfaiye", "İTFAİYE", true),
            ("itfaiye fire", "I\u{307}TFAİYE FIRE", true),
            ("İzmir", "i\u{307}zmir", true),
            ("kır", "KIR", true),
            ("Kır", "Kir", false),
            ("Sıla", "Sila", false),
            ("kır", "KİR", false),
            ("KIR", "KİR", false),
            ("Ísak", "ısak", false),
        ] {
            for (given, asked) in [(one, other), (other, one)] {
                let still = Entity::still(Kind::Person, AgencyId(0), Point::default());
                let named =
                    |name: &str| Entity { attributes: name.as_bytes().into(), ..still.clone() };
                let is_named = admits(&named(given), |f| f.names = vec![asked.parse().unwrap()]);
                let has =
                    admits(&named(&format!("Ekip {given} 7")), |f| f.search = asked.parse().ok());
                assert_eq!([is_named, has], [due; 2], "{asked} for {given}");
            }
        }
    }

    #[test]
    fn an_entity_must_pass_every_part_in_any_letter_case() {
        let mut engine = Entity::still(Kind::Vehicle, AgencyId(0), Point::default());
        engine.attributes = b"Engine\n7"[..].into();
        let named = |it: &Entity, name: &str| admits(it, |f| f.names = vec![name.parse().unwrap()]);
        let has = |it: &Entity, part: &str| admits(it, |f| f.search = part.parse().ok());
        assert_eq!(["ENGINE  7", "Engine"].map(|it| named(&engine, it)), [true, false]);
        assert_eq!(["gINe 7", "Engine 70"].map(|it| has(&engine, it)), [true, false]);

        let (name, r#type) = ("Löschzug Süd".parse().ok(), "Pumper".parse().ok());
        let label =
            LabelParts { name, r#type, priority: Priority::High, tags: "a;b".parse().unwrap() };
        engine.extras.edit(|parts| parts.label = label.into());
        assert_eq!(["LÖSCHZUG SÜD", "Engine 7"].map(|it| named(&engine, it)), [true, false]);
        assert_eq!(["SÜD", "sud"].map(|it| has(&engine, it)), [true, false]);
        let terms = |list: &str| list.split(',').map(|it| it.parse().unwrap()).collect();
        let typed = |list| admits(&engine, |f| f.types = terms(list));
        assert_eq!(["bus,pumper", "bus"].map(typed), [true, false]);
        let tagged = |list| admits(&engine, |f| f.tags = terms(list));
        assert_eq!(["B", "a,b", "a,c"].map(tagged), [true, true, false]);
        let reaches = |least| admits(&engine, |f| f.min_priority = Some(least));
        assert_eq!(Priority::ALL.map(reaches), [true, true, true, false]);
    }
}
