//! How often each source file is compiled. One that two modules name declares each of its constants twice.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use syn::ext::IdentExt;
use syn::visit::{self, Visit};
use syn::{Attribute, Expr, ExprLit, ItemMod, Lit, LitStr, Macro};

/// The `mod`s and `include!`s of a project.
#[derive(Default)]
pub(crate) struct Inclusions {
    /// Each as the file that holds it and the one that it names.
    followed: Vec<(PathBuf, PathBuf)>,
    /// Some cannot be followed: a macro writes it, or its path is computed or conditional.
    has_hidden: bool,
    /// Some gives a path. Without one, no two lead to the same file.
    has_path: bool,
    /// One that cannot be followed may lead to a `lib.rs`. Otherwise those are compiled once, as crates.
    may_name_a_root: bool,
}

impl Inclusions {
    /// Those among the sources of `module`, which Cargo lists beside it.
    pub(crate) fn of(module: &Path) -> Self {
        let rule = fs::read_to_string(module.with_extension("d")).unwrap_or_default();
        let sources = rule.split_once(": ").map_or("", |(_, sources)| sources).replace("\\ ", "\0");
        let path = |word: &str| Path::new(&word.replace('\0', " ")).canonicalize().ok();
        let mut all = Self::default();
        for file in BTreeSet::from_iter(sources.split_ascii_whitespace().filter_map(path)) {
            let source = fs::read_to_string(&file).ok();
            let Some(syntax) = source.and_then(|it| syn::parse_file(&it).ok()) else { continue };
            Search { file: &file, inline: PathBuf::new(), all: &mut all }.visit_file(&syntax);
        }
        all
    }

    /// Whether more modules may be made of `file` than [`Self::copies`] says.
    pub(crate) fn may_miss_copies(&self, file: &Path) -> bool {
        let is_root = file.ends_with("src/lib.rs") && !self.may_name_a_root;
        self.has_hidden && self.has_path && !is_root
    }

    /// How many modules are made of `file`.
    pub(crate) fn copies(&self, file: &Path) -> usize {
        self.copies_below(file, &[])
    }

    /// A ring of inclusions, which only `cfg` can hide from the compiler, is followed once.
    fn copies_below(&self, file: &Path, trail: &[&Path]) -> usize {
        let trail = [trail, &[file]].concat();
        let holders =
            self.followed.iter().filter(|(it, named)| named == file && !trail.contains(&&**it));
        holders.map(|(holder, _)| self.copies_below(holder, &trail)).sum::<usize>().max(1)
    }
}

struct Search<'a> {
    file: &'a Path,
    /// The modules in braces that the search is in.
    inline: PathBuf,
    all: &'a mut Inclusions,
}

impl Search<'_> {
    /// A file's modules lie in a folder with its name, or else beside it.
    fn find(&mut self, names: &[String], inline: &Path) {
        let folders = [self.file.with_extension(""), self.file.with_file_name("")];
        let paths =
            folders.iter().flat_map(|it| names.iter().map(|name| it.join(inline).join(name)));
        self.add(paths.filter_map(|path| path.canonicalize().ok()).next());
    }

    fn add(&mut self, named: Option<PathBuf>) {
        self.all.followed.extend(named.map(|named| (self.file.to_owned(), named)));
    }

    /// Notes any inclusion among tokens that are not parsed.
    fn scan(&mut self, tokens: TokenStream) {
        let tokens = Vec::from_iter(tokens);
        for (at, token) in tokens.iter().enumerate() {
            let has = |index: usize, mark: char| matches!(tokens.get(index), Some(TokenTree::Punct(it)) if it.as_char() == mark);
            let names_a_file = |index: usize| match tokens.get(index) {
                Some(TokenTree::Literal(it)) => it.to_string().contains('"'),
                _ => has(index, '$'),
            };
            let gives_path = match token {
                TokenTree::Group(group) => {
                    self.scan(group.stream());
                    continue;
                }
                TokenTree::Ident(word)
                    if word == "path" && has(at + 1, '=') && names_a_file(at + 2) =>
                {
                    true
                }
                TokenTree::Ident(word) if word == "include" && has(at + 1, '!') => true,
                TokenTree::Ident(word) if word == "mod" => false,
                TokenTree::Literal(text) => {
                    self.all.may_name_a_root |= text.to_string().contains("lib.rs");
                    continue;
                }
                _ => continue,
            };
            self.all.has_hidden = true;
            self.all.has_path |= gives_path;
        }
    }
}

impl Visit<'_> for Search<'_> {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.attrs.iter().any(is_for_tests) {
            return;
        }
        for list in item.attrs.iter().filter_map(|it| it.meta.require_list().ok()) {
            self.scan(list.tokens.clone());
        }
        let path = item.attrs.iter().find_map(|attribute| {
            let pair = attribute.meta.require_name_value().ok()?;
            let Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) = &pair.value else { return None };
            pair.path.is_ident("path").then(|| text.value())
        });
        self.all.has_path |= path.is_some();
        let (name, inline) = (item.ident.unraw().to_string(), self.inline.clone());
        if item.content.is_some() {
            self.inline.push(path.unwrap_or(name));
            visit::visit_item_mod(self, item);
            self.inline = inline;
        } else if let Some(path) = path.as_ref().filter(|_| inline.as_os_str().is_empty()) {
            self.add(self.file.with_file_name("").join(path).canonicalize().ok());
        } else if let Some(path) = path {
            self.find(&[path], &inline);
        } else {
            self.find(&[format!("{name}.rs"), format!("{name}/mod.rs")], &inline);
        }
    }

    fn visit_macro(&mut self, call: &Macro) {
        if call.path.segments.last().is_none_or(|last| last.ident != "include") {
            return self.scan(call.tokens.clone());
        }
        self.all.has_path = true;
        match call.parse_body::<LitStr>() {
            Ok(path) => self.add(self.file.with_file_name(path.value()).canonicalize().ok()),
            Err(_) => {
                self.all.has_hidden = true;
                self.scan(call.tokens.clone());
            }
        }
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    let list = attribute.meta.require_list();
    list.is_ok_and(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}
