// Edits of a protobuf message's repeated fields.
#pragma once

#include <algorithm>
#include <utility>

namespace tidemark {

// Removes the elements that satisfy `predicate`, and keeps the order of the others.
template <typename Field, typename Predicate>
void erase_elements(Field& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

// Appends `value` unless `field` contains it.
template <typename Field, typename Value>
void add_unique_element(Field& field, Value value) {
  if (std::ranges::find(field, value) == field.end()) field.Add(std::move(value));
}

}  // namespace tidemark
