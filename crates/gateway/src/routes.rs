//! A router to which a route cannot be added without saying who may use it.

use std::collections::BTreeMap;

use axum::{Router, routing::MethodRouter};

use crate::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// No token is needed. Only this crate can make such a route.
    Public,
    Needs(Role),
}

pub struct Routes<S = ()> {
    pub(crate) router: Router<S>,
    /// By the route's pattern. The guard refuses a request that matches none of these.
    pub(crate) access: BTreeMap<String, Access>,
}

impl<S: Clone + Send + Sync + 'static> Default for Routes<S> {
    fn default() -> Self {
        Self { router: Router::new(), access: BTreeMap::new() }
    }
}

impl<S: Clone + Send + Sync + 'static> Routes<S> {
    /// Adds a route that needs this role's token, or a higher one, whatever the method.
    pub fn route(self, role: Role, path: &str, handler: MethodRouter<S>) -> Self {
        self.add(Access::Needs(role), path, handler)
    }

    pub(crate) fn public(self, path: &str, handler: MethodRouter<S>) -> Self {
        self.add(Access::Public, path, handler)
    }

    fn add(mut self, access: Access, path: &str, handler: MethodRouter<S>) -> Self {
        self.declare(path.to_owned(), access);
        Self { router: self.router.route(path, handler), access: self.access }
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        other.access.into_iter().for_each(|(path, access)| self.declare(path, access));
        Self { router: self.router.merge(other.router), access: self.access }
    }

    /// Records who may use a route. It panics on a second declaration, which would change who may
    /// use the handlers of the first.
    fn declare(&mut self, path: String, access: Access) {
        assert!(!self.access.contains_key(&path), "the route {path} is declared twice");
        self.access.insert(path, access);
    }

    pub(crate) fn paths_for(&self, role: Role) -> impl Iterator<Item = String> {
        let paths = self.access.iter().filter(move |(_, access)| **access == Access::Needs(role));
        paths.map(|(path, _)| path.clone())
    }

    pub fn with_state(self, state: S) -> Routes {
        Routes { router: self.router.with_state(state), access: self.access }
    }
}
