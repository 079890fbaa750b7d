//! Leaves fused code at a load or a store that has not run, which is not an entry.
//!
//! There, operands that were deferred are not in their slots. This happens at most once in a step,
//! so nothing is recorded for it: the sites since the last entry say what each such operand is.

use crate::code::Instruction;
use crate::exact::Step;
use crate::numeric::Unary;

impl Step<'_> {
    /// Makes the stack and the fuel what the exact interpreter would have before `self.top`.
    #[cold]
    pub(super) fn settle(&mut self) {
        let (sites, at) = (&self.parts.code.sites, self.top.site as usize);
        let entry = self.parts.fused.starts[..=at].iter().rposition(|start| start.op.is_some());
        // Each operand that is a constant, or a local that has not been set since, by its slot.
        let mut known: Vec<(u16, Instruction)> = Vec::new();
        for pair in sites[entry.expect("the first site is an entry")..=at].windows(2) {
            let (instruction, height) = (pair[0].instruction, pair[1].height);
            let keeps_the_top = matches!(
                instruction,
                Instruction::Unary(Unary::Widen)
                    | Instruction::Drop
                    | Instruction::Store(..)
                    | Instruction::GlobalSet(_)
                    | Instruction::LocalSet(_)
                    | Instruction::BrIf(_)
                    | Instruction::BrUnless(_)
            );
            known.retain(|&(slot, _)| slot + u16::from(!keeps_the_top) < height);
            if let Instruction::LocalSet(local) | Instruction::LocalTee(local) = instruction {
                known.retain(|&(_, source)| source != Instruction::LocalGet(local));
            }
            match instruction {
                Instruction::Const(_) | Instruction::LocalGet(_) => {
                    known.push((height - 1, instruction));
                }
                Instruction::LocalTee(local) => {
                    known.push((height - 1, Instruction::LocalGet(local)));
                }
                _ => {}
            }
        }
        let frame = &mut self.stack[self.top.base as usize..];
        for (slot, source) in known {
            frame[usize::from(slot)] = match source {
                Instruction::Const(value) => value,
                Instruction::LocalGet(local) => frame[usize::from(local)],
                _ => unreachable!("nothing else is known"),
            };
        }
        self.meter.left += u64::from(sites[at].price);
    }
}
