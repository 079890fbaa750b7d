//! How often each source file is compiled. One that two modules name declares each of its constants twice.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::{self, Visit};
use syn::{Expr, ExprLit, ItemMod, Lit, LitStr, Macro};

/// Each `mod` or `include!` of a project, as the file that holds it and the one that it names.
pub(crate) struct Inclusions(Vec<(PathBuf, PathBuf)>);

impl Inclusions {
    /// Those among the sources of `module`, which Cargo lists beside it.
    pub(crate) fn of(module: &Path) -> Self {
        let rule = fs::read_to_string(module.with_extension("d")).unwrap_or_default();
        let sources = rule.split_once(": ").map_or("", |(_, sources)| sources).replace("\\ ", "\0");
        let path = |word: &str| Path::new(&word.replace('\0', " ")).canonicalize().ok();
        let mut all = Vec::new();
        for file in BTreeSet::from_iter(sources.split_ascii_whitespace().filter_map(path)) {
            let source = fs::read_to_string(&file).ok();
            let Some(syntax) = source.and_then(|it| syn::parse_file(&it).ok()) else { continue };
            let mut search = Search { file: &file, inline: PathBuf::new(), named: Vec::new() };
            search.visit_file(&syntax);
            all.extend(search.named.into_iter().map(|named| (file.clone(), named)));
        }
        Self(all)
    }

    /// How many modules are made of `file`.
    pub(crate) fn copies(&self, file: &Path) -> usize {
        self.copies_below(file, &[])
    }

    /// A ring of inclusions, which only `cfg` can hide from the compiler, is followed once.
    fn copies_below(&self, file: &Path, trail: &[&Path]) -> usize {
        let trail = [trail, &[file]].concat();
        let holders = self.0.iter().filter(|(it, named)| named == file && !trail.contains(&&**it));
        holders.map(|(holder, _)| self.copies_below(holder, &trail)).sum::<usize>().max(1)
    }
}

struct Search<'a> {
    file: &'a Path,
    /// The modules in braces that the search is in.
    inline: PathBuf,
    named: Vec<PathBuf>,
}

impl Search<'_> {
    /// A file's modules lie in a folder with its name, or else beside it.
    fn find(&mut self, names: &[String], inline: &Path) {
        let folders = [self.file.with_extension(""), self.file.with_file_name("")];
        let paths =
            folders.iter().flat_map(|it| names.iter().map(|name| it.join(inline).join(name)));
        self.named.extend(paths.filter_map(|path| path.canonicalize().ok()).next());
    }
}

impl Visit<'_> for Search<'_> {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        let path = item.attrs.iter().find_map(|attribute| {
            let pair = attribute.meta.require_name_value().ok()?;
            let Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) = &pair.value else { return None };
            pair.path.is_ident("path").then(|| text.value())
        });
        let (name, inline) = (item.ident.to_string(), self.inline.clone());
        if item.content.is_some() {
            self.inline.push(path.unwrap_or(name));
            visit::visit_item_mod(self, item);
            self.inline = inline;
        } else if let Some(path) = path {
            self.find(&[path], &inline);
        } else {
            self.find(&[format!("{name}.rs"), format!("{name}/mod.rs")], &inline);
        }
    }

    fn visit_macro(&mut self, call: &Macro) {
        if call.path.segments.last().is_some_and(|last| last.ident == "include")
            && let Ok(path) = call.parse_body::<LitStr>()
        {
            self.named.extend(self.file.with_file_name(path.value()).canonicalize());
        }
    }
}
