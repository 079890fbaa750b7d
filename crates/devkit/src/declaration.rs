//! Which constant a place in a source file belongs to.

use proc_macro2::LineColumn;
use syn::spanned::Spanned;
use syn::visit::{self, Visit};
use syn::{Expr, Ident, ImplItem, ItemConst, ItemImpl, ItemStatic};

/// The name of the `const` or `static` in whose value `place` lies, if that is worked out only once.
/// A trait's constant, or a generic type's, is worked out for each type.
pub(crate) fn sole_constant(file: &syn::File, place: LineColumn) -> Option<String> {
    let mut search = Search { place, name: None };
    search.visit_file(file);
    search.name
}

struct Search {
    place: LineColumn,
    name: Option<String>,
}

impl Search {
    fn holds(&self, code: &impl Spanned) -> bool {
        (code.span().start()..code.span().end()).contains(&self.place)
    }

    fn consider(&mut self, name: &Ident, value: &Expr) {
        if self.holds(value) {
            self.name = Some(name.to_string());
        }
    }
}

impl Visit<'_> for Search {
    fn visit_item(&mut self, item: &syn::Item) {
        if self.holds(item) {
            // A function inside a constant's value may be called twice.
            self.name = None;
            visit::visit_item(self, item);
        }
    }

    fn visit_item_const(&mut self, item: &ItemConst) {
        self.consider(&item.ident, &item.expr);
        visit::visit_item_const(self, item);
    }

    fn visit_item_static(&mut self, item: &ItemStatic) {
        self.consider(&item.ident, &item.expr);
        visit::visit_item_static(self, item);
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        for part in item.items.iter().filter(|_| item.generics.params.is_empty()) {
            if let ImplItem::Const(constant) = part {
                self.consider(&constant.ident, &constant.expr);
            }
        }
        visit::visit_item_impl(self, item);
    }
}
