//! `#[derive(Numbered)]`. The encoding itself is in `tidelog_protocol::codec::numbered`, which has the tests too.

use std::collections::BTreeMap;

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Error, Field, Fields, Ident, LitInt, Path, Result};

/// Implements `Serialize` and `Deserialize` for a struct that can gain fields.
///
/// | attribute | on | means |
/// |---|---|---|
/// | none | a field | It is positional: always written, in this order. These never change |
/// | `#[number(N)]` | a field | It is written under that number unless it is its type's `Default`. Never use a number twice |
/// | `#[not_stored]` | a field | It is never written, and is read as its type's `Default` |
/// | `#[legacy(module)]` | the struct | Unmarked data has more than the positional fields, and is read by that module's `deserialize` |
/// | `#[named_in_text]` | the struct | In JSON and the like it is an object, as with serde's own derive. This is for those that the libraries' users get |
#[proc_macro_derive(Numbered, attributes(number, not_stored, legacy, named_in_text))]
pub fn derive_numbered(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let input = syn::parse_macro_input!(input as DeriveInput);
    expand(&input).unwrap_or_else(Error::into_compile_error).into()
}

/// A struct's fields, by how they are encoded.
#[derive(Default)]
struct Layout<'a> {
    positional: Vec<&'a Ident>,
    numbered: BTreeMap<u32, &'a Ident>,
    not_stored: Vec<&'a Ident>,
}

impl<'a> Layout<'a> {
    fn add(&mut self, field: &'a Field) -> Result<()> {
        let name = field.ident.as_ref().ok_or_else(|| Error::new_spanned(field, "it needs a name"))?;
        let attribute = |wanted| field.attrs.iter().find(|it| it.path().is_ident(wanted));
        if let Some(attribute) = attribute("number") {
            let number = attribute.parse_args::<LitInt>()?.base10_parse()?;
            if number == 0 || self.numbered.insert(number, name).is_some() {
                return Err(Error::new_spanned(attribute, "take a number from 1 up that no other field has"));
            }
        } else if attribute("not_stored").is_some() {
            self.not_stored.push(name);
        } else {
            self.positional.push(name);
        }
        Ok(())
    }
}

fn expand(input: &DeriveInput) -> Result<TokenStream> {
    let Data::Struct(data) = &input.data else {
        return Err(Error::new_spanned(&input.ident, "only a struct has numbered fields"));
    };
    let mut layout = Layout::default();
    data.fields.iter().try_for_each(|field| layout.add(field))?;
    let (fields, serde) = (impl_fields(&input.ident, &layout), impl_serde(input, &data.fields)?);
    Ok(quote!(#fields #serde))
}

fn impl_fields(name: &Ident, Layout { positional, numbered: by_number, not_stored }: &Layout) -> TokenStream {
    let (numbers, numbered): (Vec<u32>, Vec<&Ident>) = by_number.iter().map(|(a, b)| (*a, *b)).unzip();
    let positional_names = positional.iter().map(ToString::to_string);
    let numbered_names = (0..=numbers.last().copied().unwrap_or(0))
        .map(|number| by_number.get(&number).map_or(String::new(), ToString::to_string));
    let module = quote!(::tidelog_protocol::codec::numbered);
    quote! {
        #[automatically_derived]
        impl #module::Fields for #name {
            const PARTS: &'static [&'static str] = &[#(#positional_names,)* "numbered"];
            const NUMBERED: &'static [&'static str] = &[#(#numbered_names),*];

            fn write_positional<S: ::serde::ser::SerializeTuple>(
                &self,
                out: &mut S,
            ) -> ::core::result::Result<(), S::Error> {
                #(out.serialize_element(&self.#positional)?;)*
                Ok(())
            }

            fn count_numbered(&self) -> usize {
                0 #(+ usize::from(#module::is_set(&self.#numbered)))*
            }

            fn write_numbered<S: ::serde::ser::SerializeSeq>(
                &self,
                out: &mut S,
            ) -> ::core::result::Result<(), S::Error> {
                #(#module::write_field(#numbers, &self.#numbered, out)?;)*
                Ok(())
            }

            fn read_positional<'de, A: ::serde::de::SeqAccess<'de>>(
                parts: &mut A,
            ) -> ::core::result::Result<Self, A::Error> {
                Ok(Self {
                    #(#positional: #module::next(parts)?,)*
                    #(#numbered: Default::default(),)*
                    #(#not_stored: Default::default(),)*
                })
            }

            fn read_numbered<'de, A: ::serde::de::VariantAccess<'de>>(
                &mut self,
                number: u32,
                field: A,
            ) -> ::core::result::Result<(), A::Error> {
                match number {
                    #(#numbers => #module::read_field(field).map(|value| self.#numbered = value),)*
                    _ => #module::skip_field(field),
                }
            }
        }
    }
}

fn impl_serde(DeriveInput { ident: name, attrs, .. }: &DeriveInput, fields: &Fields) -> Result<TokenStream> {
    let module = quote!(::tidelog_protocol::codec::numbered);
    let legacy = attrs.iter().find(|it| it.path().is_ident("legacy"));
    let legacy = Vec::from_iter(legacy.map(|it| it.parse_args::<Path>()).transpose()?);
    let text = attrs.iter().any(|it| it.path().is_ident("named_in_text")).then(|| text_form(name, fields));
    let write_text = text.is_some().then(|| {
        quote!(if serializer.is_human_readable() {
            return Text::serialize(self, serializer);
        })
    });
    let read_text = text.is_some().then(|| {
        quote!(if deserializer.is_human_readable() {
            return Text::deserialize(deserializer);
        })
    });
    Ok(quote! { const _: () = {
        #text

        #[automatically_derived]
        impl ::serde::Serialize for #name {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> ::core::result::Result<S::Ok, S::Error> {
                #write_text
                #module::serialize(self, serializer)
            }
        }

        #[automatically_derived]
        impl<'de> ::serde::Deserialize<'de> for #name {
            fn deserialize<D: ::serde::Deserializer<'de>>(deserializer: D) -> ::core::result::Result<Self, D::Error> {
                #read_text
                #(if #module::is_unmarked() {
                    return #legacy::deserialize(deserializer);
                })*
                #module::deserialize(deserializer)
            }
        }
    };})
}

/// A twin of the struct, named `Text`, through which serde's own derive reads and writes it.
fn text_form(name: &Ident, fields: &Fields) -> TokenStream {
    let fields = fields.iter().map(|Field { attrs, ident, ty, .. }| {
        let has = |wanted| attrs.iter().any(|it| it.path().is_ident(wanted));
        let default = has("number").then(|| quote!(#[serde(default)]));
        let skip = has("not_stored").then(|| quote!(#[serde(skip)]));
        quote!(#default #skip #ident: #ty)
    });
    let name = name.to_string();
    quote! {
        #[derive(::serde::Serialize, ::serde::Deserialize)]
        #[serde(remote = #name, rename = #name)]
        struct Text { #(#fields),* }
    }
}
