//! Chooses the code for each version of the rules, and the migrations that lead to it.

use marrowgate_types::Rules;

use crate::Result;
use crate::engine::procedures::Procedures;
use crate::legacy::rules5_callees::CALLEES;
use crate::legacy::{rules1, rules2, rules3, rules4_keys, rules4_motions, rules5_orders};
use crate::migrate::{migrate, to_rules_3, to_rules_4, to_rules_5, to_rules_6, to_rules_7};
use crate::rules::{BAD_RULES, Rulebook};
use crate::runtime::modules::Modules;
use crate::world::World;

pub(super) fn procedures(rules: Rules) -> Result<&'static Procedures> {
    match rules {
        Rules::FIRST => Ok(&rules1::PROCEDURES),
        Rules::SECOND => Ok(&rules2::PROCEDURES),
        Rules::THIRD => Ok(const { &rules3::procedures(to_rules_3::SUCCESSION) }),
        Rules::FOURTH => Ok(const {
            &Procedures {
                orders: rules4_motions::ORDERS,
                change_keys: rules4_keys::change,
                ..Procedures::with(to_rules_4::SUCCESSION, CALLEES)
            }
        }),
        Rules::FIFTH => Ok(const {
            &Procedures {
                orders: rules5_orders::ORDERS,
                ..Procedures::with(to_rules_5::SUCCESSION, CALLEES)
            }
        }),
        Rules::SIXTH => Ok(const { &Procedures::with(to_rules_6::SUCCESSION, CALLEES) }),
        Rules::SEVENTH => Ok(const { &Procedures::with(to_rules_7::SUCCESSION, CALLEES) }),
        #[cfg(debug_assertions)]
        Rules::TRIAL => procedures(Rules::CURRENT),
        _ => Err(BAD_RULES),
    }
}

/// Makes a committed world what a block that names `rules` finds.
pub(super) fn bring_to(world: &mut World, rules: Rules, modules: &Modules) -> Result<()> {
    let from = world.charter.rules;
    if from > rules {
        return Err(BAD_RULES);
    }
    // A state passes through every version, except that rules 3 took one of rules 1 in a single step.
    let is_on_the_way = |&step: &Rules| step == rules || (Rules::THIRD..rules).contains(&step);
    for step in Rules::ALL.iter().copied().filter(|&step| step > from).filter(is_on_the_way) {
        migrate(world, Rulebook::of(step)?, procedures(step)?, modules)?;
    }
    Ok(())
}
